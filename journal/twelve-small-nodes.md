# Twelve one-core nodes

## The problem

The goal is `giant.json --typists 6` at 150 ms. [The first run](first-runs-with-moves-and-the-index.md) only just held 3, with four nodes full and others half idle. **They hold 4, and 6 is not shown.** [A variant](#a-homes-seat-counts-double) held 6 in one run.

## Clients go where the CPU is free

`Balance` multiplied a node's spare time by a term for its share of the clients, and the share won. A full node with no clients had the same room as a half-idle one with 1.2 times the mean.

| Option | Verdict |
|---|---|
| Place seats by measured load | A move copies a store, and shows its effect only later. Clients move in a second. |
| A cost that grows with the cube of the load, as waits do | By arithmetic it swings: its gain is about 2 a second, and the reports are 2-3 s late. |
| **Spare time, less the share times a weight that falls as the busiest node fills** | Chosen. An idle domain stays even, and a busy one evens out its threads. |

The root's leader now ends with about 20 clients, and a plain follower with 1,000 to 2,000.

## Runs

All are single runs of 1e58f097, with the next section's change, on one quiet 32-core machine, and with 15 s of load. Those marked * are of 98879ce1, without that change, on another machine.

| `--typists` | Hosted shards, homes | p99 `saved`, `delivered`, ms | The nodes' cores |
|---|---|---|---|
| 3 | 4, 2 | 138, 121 | |
| 4 | 3, 1 | **115, 110** | 7.8 |
| 4* | 6, 1 | 180, 163 | 10.2 |
| 4* | 6, 3 | 198, 186 | 10.8 |
| 6 | 4, 2 | 410, 370 | 10.5 |

The advice had been a shard for each node to lead, which is eleven hosted ones and four homes here. That was reasoned, and wrong: each shard adds rounds and a tunnel from every node. It is now one copy for each core.

At 6 the loops ran on 7.6 cores. The optimising compiler took 1.5 to 2, since twelve processes each compile the same code, and the collector 0.6 to 1.1.
The 70% of the time "in collections" that we had blamed is wall time, of a thread that gets a tenth of a full core.
Only the nodes with a home were full, and each of those had a second copy. The root's leader wrote to its last clients with a p99 of 111 ms, where the hosted leaders took 12.

## Tunnels gather

A gateway sent each delta in a packet of its own, and a copy each round. On a busy thread, a hosted shard's tunnel now sends at most every 12 ms. Its keystrokes cross the relay once at most, so they have that time.
Local news [lingers](spending-a-local-keystrokes-slack.md) 30 ms less in return.

By itself this gave 1,350 keystrokes for a CPU-second, against 1,283. That is one pair of runs, of six nodes on four busy cores at 3,100 keystrokes/s, and a third run without it gave 1,320. So the gain is 2-5%, and within the noise.
The pair on twelve nodes was not run.

## A home's seat counts double

**This is not in the product.** It was measured too late for 0.4.0, and one story of `OutlivedRestoreTest` fails with it. 300 seeds and 215 other tests passed. `benchmarks/variants/keystroke-switches.patch` has it, in `SeatPlan`.

With four hosted shards and two homes, each copy of a home then has a node to itself, and the other six nodes have two hosted copies each.
One run at 6, of 73ee0fe6 with this change, had a p99 of **123-132 ms for `saved` and 117-123 for `delivered`** in the four periods of 5 s after the warm-up. The host was quiet.

We have no pair without it. The 410 ms above is from another machine and an earlier build, which also made [more rounds](early-packets-wait.md), and packed history at the peak. So what it gains by itself is not known, and the product may hold 6 as it is.

The run went on with one switch for each 5 s. The compilers fell from 1.6 cores to 0.3 meanwhile.

| Change | p99 `saved`, `delivered` | Nodes' cores |
|---|---|---|
| None, before and after | 123, 117; 123, 118 | 9.6; 9.6 |
| Time slices of 0.5 ms | 123, 117 | 9.5 |
| Writes to clients are not slowed, and rest for 5 ms at most | 122, 115 | 9.6 |
| A home's tunnels gather for 3 ms | 126, 119 | 9.4 |
| Submissions are signed within 5 ms, and a home's rounds stretch to 10 | 123, 118 | 9.6 |
| Loops sleep until 1 ms after a turn began | 128, 119 | **8.7** |

None was kept. The last saves 9% for 5 ms, but came too late to be tested with faults.

## What a change costs

`giant-nodes.json`, once each, at half of the goal's load. These are the longest waits in ms, against a goal of 2,000.

| | Split | Add | Drain | Kill the root's leader |
|---|---|---|---|---|
| Twelve one-core nodes, `--typists 3` | **2,053** | 1,164 | 1,121 | 957 |
| Three five-core nodes, `--typists 6` | **2,390** | 981 | **2,752** | **2,316** |

The logs showed a bug: a guest often called an empty file damaged, and began again. Its check raced with the sync that made the file. That is fixed, but these runs had it.

## What to try next

1. The product at 6, with and without the double seat. Then sleeping between turns, at 8. And 6 with the advised three hosted shards and one home, which has not been run.
2. Pass the parent's documents in memory to both halves of a split. Each copy now loads every busy one again, which by estimate is a third of the pause. In a profile the new index also took a third of the samples just then.
3. A drained node hands over all of its leaderships at once. One at a time may be gentler. The cause of its 2.7 s was not found.

## Each kind of seat is spread by itself

Seats were only counted. In a run of the giant, nodes 0 to 2 kept four or five hosted copies each while others had one, and node 0 applied 16,000 versions a second against the mean of 11,000.
There a hosted copy does three times a home's work, and in `giant.json` it is the other way round, so no fixed weight is right. Measured work is not known while a domain is set up, and moving under load costs typists.
`SeatPlan` now evens out each kind, and then the sum. That is within one seat of the best whatever the weights. It gives up the lucky placing above, in which each home had a node to itself.
