# 45.1: A recovery stopped at the first head of a revoked key

**Found by** the operator tester, a model.

**How it showed.** A host backdated a revocation, went on under a new key, and was restored. A follower's export was intact, but the host took nothing from the first old head on. `end-recovery` then lost the rest, edits under the new key included.

**Cause.** Followers have only their last head signed again. Exports and [loans](37.5-loans-under-ended-keys.md) let a later head cover earlier ones, and a recovery did not.

**Fix.** Such a head starts a `Branch`, which reads the follower's copy without logging it. `CoveredHeads` notes which heads a later good one covers, and those are then fetched again and logged.
A branch whose last head does not count can be given up, but never replaces another.
Loans now use the same class. It also refuses a cover that is dated before what it covers, which a thief of the revoked key could sign; that was seen by reading, and has no test.

**A relative.** After a restore straight after the revocation, no follower has a good head, and nothing tells the history from a thief's. `keys acknowledge` now owns to the last head of a hosted conversation.

**Tests.** `RestoreAfterRevocationTest` and `VerifyCommandTest.aHostAcknowledgesItsOwnHeadsAndNoLaterOnes`. `7bc1dc8d:finds/operator/recovery_stops_at_heads_of_a_revoked_key.py` is right.

**Cost.** Those segments cross the relay twice. History that no head covers is read again about once a minute, while the recovery waits.
