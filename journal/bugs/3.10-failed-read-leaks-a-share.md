# Bug 3.10: a failed read kept an account's share for good

Found by the storage tester. After one read error, an account got 500, and then 503 on that node until it was restarted.

**Cause.** Finding a call's cost reads the store. The exception left the call in `CallQueue`, where the next call started it, and nobody released its claim.

**Fix.** Such a failure ends that call, whether it comes on arrival or from the retry, and the queue moves on. A failure of the store answers 503.

**Tests.** `CallQueueTest`, `HttpServerTest.aFailedReadOfTheStoreIsWorthARepeat`. **Cost.** None.
