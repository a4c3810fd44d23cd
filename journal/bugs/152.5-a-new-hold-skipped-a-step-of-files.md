# 152.5, further: A hold on something else left erased files behind

**Found by** a tester, which is a model, in 2 of 200 erasures of 300 files while holds were placed every 10 ms. The domain said `erased`, and users still downloaded the files.

**Cause.** The ledger skips a step of files if any hold was placed since the leader judged it. The leader went on with the next step, and then dropped the text.

**Fix.** The leader judges the same files again if the count of holds has changed. Beginning anew from the first file lost: steady holds could keep a long erasure from its end.

**Tests.** The cause was found by reading, and no test shows it every time. `ErasedFilesTest.aStepThatMeetsANewHoldOnSomethingElseIsRepeated` passes without the fix too, so it shows only that an erasure ends amid new holds. The case `hold_on_something_else_leaves_erased_files` showed it now and then, and has not been run since the fix.

**Cost.** None.
