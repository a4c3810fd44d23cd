# 21.4: A lagging node's old data brought back a password

**Found by** the tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** A password that had been replaced with `--keep-tokens` signed in again, if the node that had missed that was the first to log its finds.

**Cause.** Rows were ordered by their generation, which such a change keeps.

**Fix.** An account's row has the time of its last change, which never goes back. The latest wins.

**Test.** `RestoredAccessTest.theLatestPasswordWinsWhicheverNodeLagged`.

**Cost.** A change under 0.2.0 that kept the generation is not carried.
