# 108.1 to 108.7: What the fixes of disks and memory left or caused

**Found by** a tester who was asked to break [103.1](103.1-one-hung-or-failed-disk.md)'s fix and [94](94-calls-without-the-document.md)'s. The last two rows were leads of the testers of the core and of access.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 108.1, 108.3 | A conversation that is too large for its node stayed archived, and muting archived it again. | Only the document says what ends an archiving. | Any change ends it there, unless it is muted. |
| 108.2 | Someone who had left one got 503 for good. | Only the document says who is in it. | A read by an account that the copy does not list gets 404. |
| 108.6 | Its private replies were missing from a page that called itself whole. | The parent's own place was to make the page partial, but an archived one is passed over. | The parent's shard says that it cannot tell. |
| 108.4 | Copies waited to move to a node with a failed disk, which held up drains and splits. | Any node that reported was available. | One that cannot save its map reports as stopping, and a move that such a node has not begun is given up. |
| 108.5 | A drain never ended if one shard's disk hung. | The node took the map, but could not erase that copy. | It is removed after 30 s, once every shard has three ready copies elsewhere. |
| Lead | A leader whose reads hung took no edits to cold conversations, and kept the lead. | Other threads read for it, so its loop stayed well. | After 10 s without a finished read, the loop reads for itself. |
| Lead | A call that had waited passed with a token that had just expired. | That check waited for the log to say so. | It reads the clock. |

For the hung reads we first had a node resign that waited for one entry. The wait was for a packet, so that changed nothing.

**Tests.** `FailingDiskTest`, `SmallHeapsTest` and `ExpiredCallerTest`, each seen to fail, and the tester's scripts. Hung reads were only simulated.

**What remains.** A write by someone who has left a conversation that is too large still gets 503, since only the document shows whether it is a repeat. `who_left_a_conversation_too_large_gets_503_for_good.py` shows that.
In such a conversation the follower also acts on no block and states no standing (108.7), since a review needs the document. We made no attempt at that.
