# 17.6: A clock that was ahead made a restore take an abandoned branch

**Found by** the tester of the operator's tools, a model. The abandoned branch's last post was dated an hour ahead, and a second restore cut saved posts that its own backup held.

**Cause.** The fix of [1.15](1.15-abandoned-branch.md) ordered branches by shown time alone.

**Fix.** `BranchEnd`. A head with a hallmark was signed after a restore, so it beats one without. Where times must decide, one that the host did not believe stands for the whole span from its key time.
If the spans overlap, or the times deny the hallmarks, the recovery waits for the operator.

**Not chosen.** Key time alone: it lags after a restore, and is up to two minutes ahead under a wrong clock.

**Test.** `SecondRestoreTest.aClockThatWasAheadDoesNotMakeTheAbandonedBranchTheLater`, and `7bc1dc8d:finds/operator/fast_clock_makes_a_restore_take_an_abandoned_branch.py`.

**Cost.** Some recoveries wait that used to guess.

## Two branches from after a restore

Where both had hallmarks, times still chose, so a clock that was behind, or ahead alike with a peer's, could pick the abandoned one.

**Fix.** No time chooses any more. A backup's epoch ends before its restore begins, so a hallmark now names its epoch and its backup's, and a store keeps the epochs that it descends from (`Hallmarks.isLater`).
What these do not order waits for the operator: two restores of one backup, an override within a restored epoch, hallmarks of the first form, and two branches without any.

**Not chosen.** Counting restores, since an old backup may be restored last. Trusting the backup's own branch, since a later restore may have given it up.

**Test.** Seven cases of `SecondRestoreTest` failed before. One follows the operator's way on.

**Cost.** More recoveries wait. Proofs are no longer, and a restored host hashes one leaf less for each head.

## A return to 0.2.0

A hallmark still beat a branch without one, unless that was dated later. So a domain that went back to 0.2.0 and its backup, and wrote under a slow clock, lost those posts when it restored a backup of the branch that it had given up.

No rule can choose here. The host sees the same bytes whether 0.2.0 wrote before the upgrade, or after the return with its clock behind.

**Fix.** A store that gets its secret when it is no longer new notes that (`Hallmarks.wasUpgraded`). In such a domain a hallmark does not beat a branch without one, and the recovery waits for the operator.

**Not chosen.** A hallmark on every head of an upgraded domain. Fewer recoveries would wait, but each keystroke would pay.

**Test.** `SecondRestoreTest.aLaterBranchWithoutAHallmarkIsNotGivenUpForItsSlowClock` and `tests/system/servers/slow_clock_after_going_back_loses_a_branch.py`. Both failed before.

**Cost.** If an upgraded domain gives up a branch at its first restore, later recoveries wait for the operator for as long as a follower holds that branch.
