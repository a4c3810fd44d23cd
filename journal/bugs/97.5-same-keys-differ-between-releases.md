# 97.5: During the upgrade, one keys folder was said to differ from itself

**Found by** the tester of the upgrade, a model. `status` exited 3 in a domain whose partner had once got a new root.

**Cause.** The fix of 81.14 put replaced roots into the digest that nodes compare, and took a relay's out.

**Fix.** That digest is as in 0.4.0 again. The nodes' reports, in which 0.4.0 has no digest, carry a fuller one. So a node that differs only in which root is replaced still has a problem.

**Tests.** `DirectoryRulesTest.whichRootIsReplacedShowsOnlyInTheDigestThatTheReleaseBeforeLacks`, and `same_keys_differ_between_releases.py`.

**Cost.** None.
