# Bug 2.3: a queued call outlived its token

Found by the API tester. Calls of a leaked token waited behind the account's others. After the revocation had returned, they read new text and made a new token.

**Cause.** The token was checked once, on arrival.

**Fix.** A call that waited in the queue is authenticated again. A read, or a denial, is sent only if the store that it came from still has the token, which covers waits inside a call.
Issuing and revoking name the caller's token among the rows that they read, so the leader leaves them out once it has ended. A write that may have happened is never answered 401.
Requests that wait for their token's check are now counted too, with one share for all strangers.

**Test.** `TokenApiTest.aCallThatWaitedActsOnlyIfItsTokenStillCounts`.

**Cost.** One more barrier for a call that queued, and a few lookups in the store for each call. Setting a read mark and discarding refused text are checked when they start, not by the leader.
