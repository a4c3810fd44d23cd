# 1.6: Stored history kept a signature by an ended key

**Found by** the federation and operator testers, which are models, in three ways: a key renewed five minutes late, a node that got its keys late, and one node's slow clock.
Each time followers stopped at "signed with an expired or revoked key", for good.

**Cause.** Every node signs the blocks that it stores with whatever key it has, and served them unchanged for ever.

**Fix.** `Histories` signs a hosted block's head again as it is sent or exported, if the key in use replaces the one that signed it. The rule reads no clock, and it heals stores that are spoilt already.
`verify` lets a later good head make up for an earlier one, which heals a follower that stored a bad head before it had the list, once a later version arrives.
A leader whose key a sibling knows to have ended steps down (`Succession`), so that it does not sign its users' deltas with it.
A quiet conversation has no later version, so a follower also has its last heads signed again whenever the host has a new key (`HeadRenewal`). It does not wait for the list, which an auditor may have and it may not.
One pass missed a head that was still being gathered when the key changed, so there is a second.

**Tests.** `RevokedHeadTest`, `KeyLifetimeTest.whatAHostStoredWithoutAValidKeyVerifiesOnceItHasOne`, `ExportAuditTest.aLaterHeadMakesUpForOneWhoseKeyHadEnded`, `LateKeysTest`.

**Not chosen.** Signing again only if the stored key has ended by the block's key time needs a right clock and the list on that node, and these were what failed.

**Cost.** After a rotation, each older block is decoded and signed whenever it is served. That was not measured. No keystroke passes there.
Each follower then reads every conversation of that host twice, and logs a row for each, at 32 a second. `Packet` has two more fields, which a host of 0.2.0 leaves unanswered.
