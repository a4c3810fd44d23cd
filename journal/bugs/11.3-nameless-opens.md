# Bug 11.3: refused opens froze a node

Found by the tester of the fixes to bugs 2.17 and 2.18. One account's frames, each of a million `Open`s without a name, held a node's loop for 7 to 17 s at a time.

**Cause.** An `Open` that was refused at once did not count towards the limit of 10,000 a second, and each got an answer.

**Fix.** Every `Open` counts, so the connection ends after 20,000.

**Test.** `ClientLimitsTest.opensThatAreRefusedCountTowardsTheRate`, which failed on the old code. **Cost.** None.

**What remained.** Parsing 4 MiB of tiny messages took about 0.2 s of the loop, which is [20.2](20.2-tiny-messages.md).
