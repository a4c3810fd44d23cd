# Seed 10014583: the checker heard of a version after a client

**Found by** the random simulation: "version 23 was shown before its host had it".

**Cause.** The checker was wrong. A node applied the committed entry and sent it to a client. Its store then failed in a later listener, so the checker, which listened last, never heard.
The other two nodes applied the same version 0.2 ms after the client had it.

**Fix.** The checker listens first (`Ledger.listenFirst`). It tests all that it did before, and now also the versions that a failing node applied. With only that change, the same run passes.

**Test.** `CheckerTest.itKnowsAVersionThatANodeAppliedJustBeforeItsStoreFailed`.

**Cost.** None.
