# Bug 8.12: a request that was still arriving was closed as idle

Found by the clients' tester. A request that began after 70 idle seconds was closed 5 s later, and none got more than 75 s.

**Cause.** Only a whole request ended the wait for the next one.

**Fix.** That wait closes no connection with a request under way. `InputMeter` times those, by their progress.

**Test.** `UnfinishedInputTest.aRequestThatHasBegunOutlastsTheLimitForIdleConnections`. **Cost.** None.
