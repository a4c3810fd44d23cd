# 154.2: clients were moved to a node that could not load their documents

**Found by** the same run of the whole federation as [154.1](154.1-a-busy-conversation-stays-behind.md), and traced by a tester (a model).

**How it showed.** A robbed leader handed over, and logged nothing. It was then sent 3,174 clients, and held their edits for 13 s and more.

**Cause.** A leader keeps no clients, so it has checked few documents. The new leader sent it up to 350 clients a second, going only by its live work, which loading is not. And it looked like the idlest node, although it had just left for lack of time.

**Fix.**

- Each copy reports how many documents its clients wait for. `Intake` begins moves to a sibling at 25 a second, doubles that each second, and stops while over 16 documents wait there. The start is slow because reports come once a second, and one second at full pace is already many seconds of loading.
- A node that has led while robbed gets no clients for evenness during the next minute. It still relieves an overloaded sibling, at that pace, since three nodes may have no other room.
- Moves off a node that drains, stops or is slow are not paced: its clients must go somewhere.
- Every planned change of leader logs its reason.

**Figures.** `scenarios/limits/cold-taker.json`, on eight idle cores, of which under 0.1 was stolen. Times are ms, p99 / the longest. The runs are in the order in which they were made.

| | Both fixes | c4b5c5b1 | Both fixes | Only that of 154.1 |
|---|---|---|---|---|
| `delivered` in `typists-come` | 1,595 / **5,509** | 1,856 / 4,365 | 1,354 / 4,024 | 1,558 / **5,386** |
| `delivered` in `steady` | 133 / 213 | 136 / 215 | 120 / 229 | 135 / 191 |
| `delivered` in `handed-over` | 1,615 / 2,144 | 3,346 / 16,323 | 1,345 / 1,862 | 2,701 / 10,271 |
| `delivered` in `clients-move` | 1,171 / 2,468 | 13,998 / 22,589 | 781 / 2,655 | 2,441 / 11,633 |
| `saved` in `clients-move` | 1,208 / 1,980 | 8,448 / 20,275 | 573 / 1,274 | 1,000 / 4,045 |

In `typists-come`, 1,200 typists arrive at once at cold documents. The longest wait there was worse in two of three runs, and in the control, which had 5,550. The old build ran only once. On shared cores the control, without a hand-over, had 312 / 540 for `delivered` in `clients-move`.

The tester's script judged only saves, and showed the bug in one run of two. Deliveries were over 5 s in all six runs without pacing, the tester's four included, so the scenario now judges both. The load tool failed the last run above by itself, for a viewer who stayed 11.6 s behind.

**Options that lost,** on paper. Counting loads as busyness acts too late, since a cold node is idle until it is asked. Having leaders check every document would cost the one thread that each keystroke passes.

**Tests.** `FallingBehindTest.noClientsAreMovedThereUntilItHasLoadedItsDocuments`, `IntakeTest` and `SpreadTest`. The story's first form passed without the fix, because its chores made the node look busy. No test reads the new log lines, and no run had a robbed leader.

**Cost.** Moves take four seconds to reach their full pace, also from an overloaded node. A new leader keeps its clients for as long as its siblings load. Reports have one more field, which 0.6.0 ignores; a sibling on 0.6.0 gets only the slow start.
