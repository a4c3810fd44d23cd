# 1.7: A slow clock chose a revoked key

**Found by** the federation tester, a model. With clocks 20 minutes slow, a domain went on signing with the key that it had revoked, and newcomers never got that conversation.

**Cause.** By the node's clock the new key had not begun, and the old one's revocation had not come.

**Fix.** A key that the domain's list names is used only if all are listed, whatever the time (`SigningKeys`, `Signers`). Vouchings now take their key from the same place as other signatures.
A domain with only revoked keys opens no frames, so no link stays up to carry its deltas.

**Tests.** `FileKeyringTest.noWrongClockChoosesARevokedKey` and `aDomainWhoseOnlyKeyIsRevokedOpensNoFrameWhateverItsClock`.

**Not healed.** Deltas that were signed so already. Their domain could sign them again, but it keeps no record of which it sent itself, so it would also sign what a thief of the key wrote.

**Cost.** None.
