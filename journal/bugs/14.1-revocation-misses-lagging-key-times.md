# 14.1: A backdated revocation misses edits whose key time lagged

**Found by** the tester of the federation's fixes, a model. Two domains made keys a day before they first started, and no clock was wrong. An author's keys were revoked since an hour before his edit,
and `verify` called the export intact. Release 0.2.0 fails it, rightly.

**Cause.** The fix of [1.16](1.16-key-times-ahead.md). Proven time counts from a key's issue, and only while nodes run, so the entry's key time was a day old.

**Why one time cannot serve.** A node that starts a day late and two whose clocks are a day ahead see the same. The two differ only later, when the wrong clocks are set back.

**Fix.** The entry keeps both times, and says whether the host believed the shown one, by the rule that gave 0.2.0 its key time. Keys are then judged at the shown time (`HostClock`).
A host whose clock goes back, with a peer agreeing, signs a correction (`ClockWatch`), which followers store and exports carry. It bounds the lag, so a true lag under a wrong clock still counts. It never reaches below the key time, so it gives a dishonest host nothing.
Release 0.2.0 accepts only canonical entries, so the mark is in how the two times are rounded, and a correction has the form of a vouching.

**Not chosen.** Judging at the shown time only between a revocation's `--since` and its issue. That needs no protocol, but misses a thief who writes after the revocation, before the host has the list.
Judging every entry at its shown time: one wrong clock would then spoil stored history. Going back to 0.2.0's key time and letting the host lower it: any host could revive a revoked key.

**What failed first.** `WrongClockTest` exports before any peer has agreed with the corrected clock. An export now also has the correction if the clock is back at the proven time.

**Tests.** The simulation's `LaggingKeyTimeTest`, six of whose nine cases failed before. It replaces a unit test that asked for a key time without lag, which 1.16 rules out.
`ExportAuditTest.aCorrectionOfTheClockNeedsTheHostsSignatureAndStopsAtTheKeyTime`, and `7bc1dc8d:finds/operator/backdated_revocation_misses_lagging_key_times.py`.

**Cost.** While key time lags, shown times are rounded to 10 ms, and the leader logs a row a minute. Followers and `verify` of 0.2.0 still judge at the lagging key time.
An export from before a correction lacks it, as does a host restored from before the wrong clock, and fails as under 0.2.0. So does one in 600,000 of the entries that 0.2.0 stored under one wrong clock, which bears the mark [by chance](34.1-a-mark-by-chance.md). Both need a key that ended before the shown time, and can be [acknowledged](1.7-slow-clock-revoked-key.md).
