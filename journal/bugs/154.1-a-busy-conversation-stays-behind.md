# 154.1: a node showed the busy conversation up to 54 s late

**Found by** a run of the whole federation, which passed all the same. A tester (a model) found the cause, and showed it on one machine.

**How it showed.** One node, on a robbed machine, stood still in the conversation of 2,000 keystrokes a second, and then jumped. No fault was in force.

**Cause.** A view that was over 256 versions behind joined the queue of opens, and stayed there until it had caught up. That queue gave each job 3 ms a lap, so beside hundreds of cold documents the view fell further behind with each lap. Since the cold ones took turns too, they all ended together, and only then did it get its time.

**Fix.** `Backlogs` queues a view by who waits for it, and `Backlog` moves it up when that changes.

| Who waits | Rank | Order |
|---|---|---|
| Viewers who have been shown it | Crowds | In turns, since each step is shown |
| A typist, or anyone once it has grown by 256 versions while queued | Crowds | `OneByOne` |
| Only those who open or resume it | Awaited, apart from sign-ins and resumes | `OneByOne` |

`OneByOne` gives half of its time to the oldest job, and half to the one with the fewest unchecked versions for each viewer. A step now checks for a millisecond, or 256 versions, before it shows anything. It used to send a crowd one update for each segment, which costs more than keeping up does.

The load tool now fails a run in which a viewer lacks an ordered version for over 5 s while its domain and the host are well. The time counts from the host's ordering, so a typist's outage is not the viewer's.

**Figures.** `scenarios/limits/behind-a-crowd.json`, by turns on eight idle cores, of which under 0.1 was stolen. The builds are c4b5c5b1 and the fix on 52108b9e. Times are ms, p99 / the longest.

| | Before | After | Before | After |
|---|---|---|---|---|
| `delivered` in `before` | 153 / 197 | 151 / 176 | 146 / 166 | **196 / 260** |
| `delivered` in `crowd-opens` | 11,622 / 11,991 | 1,915 / 2,122 | 10,650 / 10,834 | 1,169 / 2,446 |
| `delivered` in `hiccup` | 8,914 / 9,027 | 1,272 / 1,320 | 8,054 / 8,346 | 1,254 / 1,287 |
| `delivered` in `after` | 6,876 / 8,084 | 244 / 468 | 6,211 / 7,352 | 228 / 453 |
| `saved` in `after` | 6,047 / 8,033 | 240 / 536 | 5,560 / 7,240 | 208 / 470 |
| The crowd's opens, median | 4,854 | 3,853 | 5,412 | 3,994 |
| The crowd's opens | 12,247 / 12,646 | **13,558 / 14,152** | 11,571 / 11,848 | **12,800 / 13,445** |

The phase `before` lasts 5 s, begins with the fault that halves the nodes' speed, and has no crowd. Its one worse figure was not traced. In the first run after the fix, most of the slowest waits of `crowd-opens` were between the node's socket and the client. The parts of the fix were not measured apart. The control, without history, had 239 / 390 in `after`, on shared cores.

**Options that lost.** The tester measured the first two, and the rest lost on paper.

- Hurrying only views with live viewers left 5,204 / 5,402, since viewers who had reconnected waited behind the cold documents.
- Hurrying typists' views too, in the same queue, once had 5,432 / 10,783.
- Strict order of arrival lets one huge document stop every open. Shortest first starves a document that grows while it waits.
- Hurrying every resumed viewer would put a whole failover's loads at the rank of keystrokes.

**Tests.** `FallingBehindTest` has a watched conversation, and one that grows while it is opened. Its first form passed without the fix, because it asked only that the other work had not *all* ended. `OneByOneTest` has the order, and `StallsTest` the load tool's rule.

**Cost.** The last of a crowd's opens end 12% later, since the busy conversation now gets the time that it needs. A node that is catching up counts as busier. No format or protocol changes. It has not run at full size, and the wait of 24 s at that run's peak is still not traced.
