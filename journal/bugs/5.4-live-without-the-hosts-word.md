# A copy said `live` on no evidence

**Found** by the federation, record and API testers, independent models: through a one-way outage, after a change of leader, after its host's root was removed, and on a node that had been cut off (9.3). The project's own records had unwatched copies (6.3). The list of participants had no state.

**Cause.** `live` meant that the leader had named no trouble, and a new leader knows of none.

**Fix.** The leader names the hosts that have answered its subscription. A node keeps bad news until then, and good news for 3 s, which covers an ordinary failover. Otherwise, or if it has not heard the leader for 3 s, it asks the leader about each read.
While a host lists its changes, only the copies that have been compared are live. A first HTTP read of an unwatched copy asks the host, and waits up to a second.

The inbox and a socket's first snapshot came later: see [6.3](6.3-unwatched-copies.md).

**Test.** `CopyStateTest`.

**Cost.** That first read takes a round trip. During a long listing, inbox entries say `catching_up` though many are current. Nothing on a keystroke's path.
