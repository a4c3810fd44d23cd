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

## 108.2's writes, and 108.7

Both needed the document for a few facts that the history also has.

- **Writes by someone who has left got 503.** Only the document showed whether a key had been used. `BlindOutsider` searches the history for it. If it has made no delta, the write is a stranger's: 404, and its key is used up.
- **The follower acted on no block and stated no standing.** A review needs only a `Roster`, which `SkimmedRoster` reads from the history. That also deleted the special case by which a last owner's dismissal got no heir there.

**Tests.** Five cases in `SmallHeapsTest`, which failed before, one there that a saved write is not denied, `SkimmedRosterTest` against the document, and both scripts.

**Cost.** Each such write reads the whole history once, between other work. So does each leader for its first review there, and other reviews wait meanwhile. Rosters take up to a 32nd of the heap for each shard that a node leads, and one that is larger than that is not reviewed.

**What remains.** The repeat of a write other than a departure that was saved, held or refused there gets 503, as a member's does. Only the document can tell whether it is the same request.
