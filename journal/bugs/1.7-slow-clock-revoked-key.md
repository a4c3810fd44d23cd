# 1.7: A slow clock chose a revoked key

**Found by** the federation tester, a model. With clocks 20 minutes slow, a domain went on signing with the key that it had revoked, and newcomers never got that conversation.

**Cause.** By the node's clock the new key had not begun, and the old one's revocation had not come.

**Fix.** A key that the domain's list names is used only if all are listed, whatever the time (`SigningKeys`, `Signers`). Vouchings now take their key from the same place as other signatures.
A domain with only revoked keys opens no frames, so no link stays up to carry its deltas.

**Tests.** `FileKeyringTest.noWrongClockChoosesARevokedKey` and `aDomainWhoseOnlyKeyIsRevokedOpensNoFrameWhateverItsClock`.

**Deltas that were signed so already** cannot heal by themselves (`ExportAuditTest.whatASlowClockHadSignedWithARevokedKeyVerifies`, expected to fail). Their domain could sign them again, but a delta leaves its outbox once it is saved.
What remains is the followed history, which would be the same had a thief of the key written it. So only a person knows.

That person can now say so. `lattice keys acknowledge` puts the deltas' leaves into the root's revocation list, which reaches exactly those for whom the history fails, and needs no change to any store or export.
It names each delta: a range of versions or a time would let a host with the revoked key put others in their place.
Tests: `VerifyCommandTest.aRootAcknowledgesWhatItsRevokedKeySignedAndNoMore`, `KeyLifetimeTest.aStoppedFollowerGoesOnOnceTheAuthorsRootAcknowledgesTheEntry`.

**Cost.** 43 bytes of `revoked.pem` for each acknowledged edit. Release 0.2.0 passes over them, so the history still fails there.
