# 24.1: A revocation misses edits when no peer's clock agrees

**Open.** Found by the tester of the fixes to key time, a model.

**How it showed.** Two domains started 100 s after their keys were made. The host's clock was right, and the peer's 90 s ahead.
The peer's user posted, and its keys were revoked from before that post and its grace. `lattice verify` called the host's export intact.
With the peer's clock right, it named the revoked key.

**Cause.** It is what remains of 14.1. A start or time spent down counts as a jump of the clock. The host believes its clock again when
a peer's is within a minute of it, or after 64 times the gap. Until then, entries are judged at their lagging key time.

**No fix was tried.** A lead: the earlier of the two clocks is a time that both say has come.

**Tests.** `LaggingKeyTimeTest.itAlsoReachesItIfThePeersClocksAreALittleOff` is expected to fail.
`finds/operator/revocation_misses_edits_of_a_peer_whose_clock_is_off.py` shows it on real processes.
