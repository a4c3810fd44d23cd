# 58.4: After leaving was held, posts, read marks and streams were let in while the copy caught up

**Found by** a tester, a model, on the real programs.

**Cause.** A departure leaves the outbox when its entry is logged, and the checked document may be thousands of versions behind. [55.1](55.1-snapshot-after-a-held-departure.md) closed that gap only for a socket's snapshot.

**Fix.** The rule moved into `Access.admits`, which every caller uses, and the socket's own was deleted. A document that lags admits only those whom the logged history still lists.
That list is unchecked, so it only ever delays: a denial still waits for the host's head, and is made from a document that has reached it.

**Test.** `HeldDepartureTest.heStaysOutWhileTheDocumentCatchesUpWithTheCopy`. Racing calls against the gap fails in the simulation, where checking takes no time. So the test stops at the event that opens the gap, and asks the rule there.

**Cost.** One comparison for each check of access.
