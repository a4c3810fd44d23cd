# 17.6: A clock that was ahead made a restore take an abandoned branch

**Found by** the tester of the operator's tools, a model. The abandoned branch's last post was dated an hour ahead, and a second restore cut saved posts that its own backup held.

**Cause.** The fix of [1.15](bug-1.15-abandoned-branch.md) ordered branches by shown time alone.

**Fix.** `BranchEnd`. A head with a hallmark was signed after a restore, so it beats one without. Where times must decide, one that the host did not believe stands for the whole span from its key time.
If the spans overlap, or the times deny the hallmarks, the recovery waits for the operator.

**Not chosen.** Key time alone: it lags after a restore, and is up to two minutes ahead under a wrong clock.

**Test.** `SecondRestoreTest.aClockThatWasAheadDoesNotMakeTheAbandonedBranchTheLater`, and `finds/operator/fast_clock_makes_a_restore_take_an_abandoned_branch.py`.

**Cost.** Some recoveries wait that used to guess. Where both branches come from after a restore, a clock that was behind, or ahead alike with a peer's, can still pick the wrong one.
`SecondRestoreTest.itDoesSoTooIfTwoClocksWereAheadAlike` shows the second, and is expected to fail.
