# 97.4: A successor's repeat got 503 while the origin's host was away

**Found by** the tester of the upgrade, a model, who tried the fix of 83.13 after leaving the origin.

**Cause.** The call confirmed the origin with its host before it looked at the key.

**Fix.** It looks at the key first. A repeat copies the version of its first try, so it has nothing to confirm.

**Tests.** `SuccessorTest.itGetsThatAnswerWhileTheOriginsHostIsAway`, and the tester's `successors_repeat_waits_for_a_host_that_is_gone.py`.

**Cost.** One more question to the successor's shard for each such call.
