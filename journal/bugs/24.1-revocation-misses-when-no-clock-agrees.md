# 24.1: A revocation missed edits when no peer's clock agreed

**Found by** the tester of the fixes to key time, a model.

**How it showed.** Two domains started 100 s after their keys were made. The host's clock was right, and the peer's 90 s ahead.
The peer's user posted, and its keys were revoked from before that post and its grace. `lattice verify` called the host's export intact. So it did for a host with no peers.

**Cause.** It is what remained of [14.1](14.1-revocation-misses-lagging-key-times.md). A start counts as a jump of the clock, and until a peer agreed, entries were judged at their lagging key time.

**Fix.** The host cannot know whether its clock is right, but whoever revokes knows more: all between `--since` and the command has come, and is disowned.
So the list says when a backdated revocation was made (`Backdatings`), the host marks the shown times that it doubts, and one inside that span fails. Corrections of the clock cover them too.
An expiry, or a revocation from now, spans nothing, so [1.16](1.16-key-times-ahead.md) stays fixed.

**A relative.** A conversation's own key time is imposed on its next entry, which undid the mark if the host's count was behind it, as after a restore. The host now stamps from it. That was shown only in `KeyClockTest`.

**Not chosen.** Believing the earlier of two clocks. It does nothing for a host with no peers, or whose peers are behind, and it believes two clocks that are ahead by different amounts.
The list's own date cannot end the span, since each later revocation moves it.

**Tests.** Six cases of `LaggingKeyTimeTest` fail without the mark, and three more guard a wrong clock's entries. `FileKeyringTest.aBackdatedRevocationKeepsItsSpanThroughLaterLists`.
`7bc1dc8d:finds/operator/revocation_misses_edits_of_a_peer_whose_clock_is_off.py` and `revocation_misses_edits_of_a_lone_host.py` showed it on real processes, and are now right.

**Cost.** About 35 bytes for each backdated certificate in `revoked.pem`. Release 0.2.0 passes over them and writes none. While a host doubts its clock, shown times are rounded to 10 ms and the leader logs a row a minute.
An honest entry that one wrong clock dated into such a span fails until it is corrected or acknowledged. So can one that 0.2.0 stored, by the chance of [34.1](34.1-a-mark-by-chance.md).

**What it does not reach.** A doubted entry that is dated after the revocation was made, at a host that lacked the list, is judged at its key time. It is the entry of 1.16, byte for byte.
Release 0.2.0 missed it too, but its key time lagged less once a peer had ever agreed.
