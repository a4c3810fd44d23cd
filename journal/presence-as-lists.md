# Presence as lists

## The problem

Every client repeated its cursor every 5 s, each repeat crossed every domain, and each room repeated up to 512 cursors to every viewer. On `idle-15000 --like-browsers` a follower received 2,100 frames a second from
clients that did nothing. A hidden tab's timers run once a minute, so it was present for 12 s of each. Nothing counted people beyond the 512.

## Options

| Option | Outcome |
|---|---|
| Longer leases for single cursors | Packets of cursors are not repaired, so one lost `gone` would linger for the whole lease. The traffic would still grow with the crowd. Not built. |
| Single cursors, each with a count of those that it stands for | 250 domains of three nodes would send the host 24,000. Something has to add them up on the way. Not built. |
| **Whole lists, added up at each leader** | Chosen. A list has at most 32 cursors and a count, so the next one repairs any loss. Clients get differences, since their socket loses nothing. |
| Choose the 32 by keeping those already shown | A member would stop listing a cursor that the host's list had displaced, which changes the host's list in turn. Dropped on paper. The choice is now stateless, and lists flow one way. |
| Send no cursor while nobody else is present | A program that only watches cursors is not present, and would see a stale one. A lone cursor is sent every 2 s at most instead, and goes only to domains that watch. |
| Opening alone makes someone present | Bots and read-only tokens were invisible, and would have been counted. Every plain open would also cost a room. The page sends one cursor for each open. |
| Negotiate in `Hello` | A gateway moves an open between copies, of either release, without telling the client. So the messages say it: a `whole` list ends the repeats, and one without `others` brings them back. |

Servers learn each other's kind in the same way. Whoever has sent no whole list gets one every 4 s, which 0.5.0 reads as single cursors. Nodes get them so until format 6 is active, since an old room with only silent viewers says nothing.
`presence_beside_the_last_release.py` mixes old and new hosts, members, leaders, rooms and clients.

A tab that has been hidden for 30 s closes its conversation and keeps the document. It is then steadily gone, and gets no updates.

## What it gains

One run each, `--like-browsers`, on 14 cores of a busy machine. "Before" is e6c1e91b. "After" has other changes of that hour too, so only the counts of frames are this one's alone.

| | Before | After |
|---|---|---|
| `idle-15000`: frames a second that a follower receives | 2,100 | None |
| The nodes' cores | 0.71 | 0.61 |
| Through the relay in 12 s | 3.2 MB | 1.1 MB |
| The load tool's cores | 0.74 | 0.14 |
| `crowd-5000`, last phase: frames a second that a node receives | 474 | 11 |
| `hot-4`: p99 of `delivered` | Not run. 0.5.0 had 1,870 ms with the old imitation. | 105 ms |

The nodes' CPU fell less than expected. That phase also has the pages' repeated calls for names, and one renewal of each room every 20 s. It was not profiled.

## What it costs

- A client whose network dies stays present until its socket times out, in about a minute. So does one whose node dies, unless it reconnects.
- A domain's people leave when its link is lost, which takes up to 15 s in place of 12. `PresenceTest` was changed for that, and for the bound of 32.
- A client that sends no cursor may wait 20 s for those that rest.

## What failed first

- A lone viewer was not sent its own cursor, to save a write. It then could not tell whether the count included itself.
- A host's new leader asked nobody, since it did not yet know which members watch, and its people saw an empty room for 20 s. A young leader now looks again every 3 s.

## Left

A hidden tab still gets heartbeats, every 2.4 to 10 s.
