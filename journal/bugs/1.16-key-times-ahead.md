# 1.16: Clocks that were ahead left history that never verified

**Found by** the tester who followed up leads, a model. Two domains a day ahead gave an entry a key time past its author's later revocation. One clock did the same in under six hours, since key time crept towards it.

**Cause.** `KeyClock` believed any clock that a peer's agreed with, and any other at 1/64 of the passing time.

**Fix.** Key time is now also bounded by *proven* time. That starts when a key was issued, which its serial number says, and so by the clock that dates revocations too.
It counts on by the monotonic clock, and takes the greatest of siblings' and peers' proven times.
At first a wall clock was still believed after three days of agreement, lest the lag blunt `revoke --since`. It did so anyway ([14.1](14.1-revocation-misses-lagging-key-times.md)), and with that fix the rule went (`LongWrongClocksTest`).

**Test.** `WrongClockTest.aKeyRevokedAfterClocksWereAheadLeavesHistoryWhole`. Its one-clock case first passed without the fix, because the host had heard no peer yet and its key time was still decades behind.

**Not healed by itself:** key times that 0.2.0 stored (`ExportAuditTest.aStoredKeyTimeThatWasAheadOutlastsARevocation`, expected to fail). Such an entry is, byte for byte, what a host stores when a thief uses a revoked key a day later and the list has not arrived.
Only a later entry's earlier shown time tells them apart, and the host chooses that. Believing it would let any host revive a revoked key. Excusing key times that lie in the future has the same hole, and lasts only a day.
The author's root can now [acknowledge](1.7-slow-clock-revoked-key.md) such an entry.

**Cost.** Key time lags after all of a federation was down, by up to that long and until a new key, and entries are then 7 bytes larger. One more field in `Packet`, and 8 more bytes in the stored clock.
