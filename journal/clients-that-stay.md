# Clients that stay, and three other storms

0.5.0's runs of `giant-federation.json` were spoilt by work that the nodes made for themselves. These four had known causes.

## Moves

`Balance` gave every node a *room*, from its idle time and its clients, and moved clients whenever two nodes' rooms differed by 0.1. Among twelve nodes on stolen cores some pair always does.
One run had 536,000 moves, which cost 2.9 cores. It also fed nodes that were out of files. And with two nodes left it moved nobody, though one was 97% busy and the other 55%.

| Option | Verdict |
|---|---|
| A wider tolerance | The difference is noise, and grows with the number of nodes. Any one threshold still chases it. |
| No moves at all | Tried on 0.5.0: the nodes drifted to between 3,400 and 17,900 clients. |
| By count alone | A one-core node that leads a shard cannot carry its share, and two that are left need unequal shares. |
| **A reason for each move, with a gap between the reasons** | Chosen. It is `Spread`, which is a pure function of the nodes' reports. |

| Reason | From | To | Who goes first |
|---|---|---|---|
| It drains or is slow | All of its clients | Any that is under 80% of its sockets | The active |
| Overload | Over 75% busy for 3 s on end | One that is 20 points less busy | The active |
| Sockets | Over 90% of them | Any that is under 80% | The active |
| Evenness | Above its share | One below its share, if either is 15% off, and if that one is under 60% busy or no busier | The idle |

The leader of a single shard has a share of nothing, as before. Evening out stops at 60% busy and relief begins at 75%, so neither undoes the other.

In `SpreadTest`'s model, twelve nodes whose load is drawn between 30% and 70% each second move nobody in five minutes, and an emptied node is back at 85% of its share within a minute.

**One test changed.** It required a node that was 60% busy with other work to give up nearly all of its clients. That was the storm. It now requires that at 90%, and that nobody moves at 60%.

Single runs, on 14 cores of a busy machine:

| Scenario | 0.5.0, as reported | Now |
|---|---|---|
| `limits/overload-kill`, `later` | p99 near 300 ms; loops 97% and 55% busy | `delivered` 247 ms, `saved` 322; loops 76% and 88% |
| `limits/kill-6-leader`, the 20 s after the kill | | `delivered` p99 588 ms, the longest `saved` 1.2 s; then 108 ms |

The two nodes now share the work, and **the goal of 150 ms is still missed**: their processes used 0.99 and 0.95 of their cores. So it waits for less work for each keystroke.

## The heap

`HeapAim` touched new pages by allocating one array. A collection's pause has to wait until that thread has its pages, and all other threads wait with it. One node stood still for 7 s.
Growing by 2 GiB beside a ticking thread and frequent collections, twice each:

| | Took | The other thread's longest stall |
|---|---|---|
| One array | 1.7 s | 158 and 78 ms |
| Pieces of 16 MiB | 1.5-1.6 s | 8 and 7 ms |

This machine gives pages quickly. On others the first row was 780 ms. The price of pieces is that they first use up the touched pages that are free, so for those seconds the loops touch new ones, 2 MiB at a time.
A whole collection follows, which also replaced the rule that ignored the next one's result. At full size the longest pause of any node in `peak` was then 34 ms, and no leader changed.

## Stale places in the crowd's line

A connection that waited in the crowd's line and was then written sooner kept its place, and each such place was paced like a write. A connection now has one place.
`limits/crowd-line.json --rate 4`, one run each, one after the other:

| `delivered` p99 in its three phases | |
|---|---|
| 0.5.0 | 484, 487, 487 ms |
| Now | 125, 115, 112 ms |

## Opens that wait for room

Each asks the full pool five times a second, and the answer looked at every account for one to displace. The pool now keeps an upper bound on what any one holds, and looks only when that bound says that it may find somebody.
This was not timed by itself. The crowd waits because each snapshot lists everybody, which is changed separately.
