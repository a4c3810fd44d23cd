# 15.1: After a repeated outage, copies said `live` while they lacked all that it had held up

**Found by** the core's tester, an independent model: 167 of 200 conversations, for 5 to 45 s on a link of 2 Mbit/s.

**Cause.** Since 3.1, a link that has failed lately keeps its connection through a long silence. Only a new connection brought a listing, so the first acknowledgement confirmed every copy, and the host named each only as it sent it.

**Fix.** When a host that was called unreachable answers on the same connection, the follower subscribes again, and the host lists from that position. Until then only the copies that have been compared are live.
The tester also saw entries `live` for a moment between a segment's proposal and its commit. Since [6.3](6.3-unwatched-copies.md), a read or an entry is live only once this node has applied what the host named in its answer.

**What was not done.** Ending the connection would have been simpler, but one large frame on a thin link looks like an outage, and 3.1 would have come back.

**Test.** `CopyStateTest.aConnectionThatOutlastsAnOutageDoesNotMakeWhatItHeldUpLive`, and `7bc1dc8d:finds/record/copies_say_live_after_a_repeated_outage.py`.

**Cost.** One listing after each such stall. A host of 0.2.0 ignores the second subscription, so the follower starts a new connection after a minute. No new field.
