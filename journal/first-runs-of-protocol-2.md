# The first runs of protocol 2

These are the figures of 0.2.0 as it stood before [the pace](what-passes-for-a-queue.md) was mended and clients kept [standbys](standby-sockets.md).
[by-turns-with-5a9cb20](by-turns-with-5a9cb20.md) has `everyday` and `hot`, and [full-typing-on-the-fleet](full-typing-on-the-fleet.md) the full runs.

## On one machine

| `surge.json`: 61,000 actions/s on four domains, for 30 s | 0.1.0 ² | 0.2.0 (c5acf38) ² | The same on separate machines | Goal |
|---|---|---|---|---|
| Ordinary typists' p50, s | 13, 20 | 0.4, 0.5 | 0.8, 1.0, 0.9 | |
| Their p99, s | 36, 42 | **1.6, 2.9** | 5.5, 5.9, 5.3 | 1: **missed** |
| Their longest wait, s | | 5.2, 6.6 | 10, 13, 11 | 5: **missed** |
| The flood's p99, s | | 3.3, 4.3 | 7.8, 7.9, 6.7 | 3: **missed** |
| Recovery, s | 19, 24 | 2.8, 3.5 | 5.8, 5.2, 6.0 | 5: **missed** on separate machines |
| Changes of leader | | 0, 0 | 1, 0, 0 | None: **missed** once |

² Not by turns, and 0.1.0's second run had only 20 cores.

The surge's p99 is set in [its first seconds](credit-and-pressure.md), while 10,000 clients connect. One run of an earlier build had 10 s, while
[heaps grew](../docs/operations.md#sizing). [The journal](parts-timed-alone.md#one-accounts-overload) has one account's overload.

## On separate machines

Every run kept every promise.

| `everyday.json`, cut to 40-60 s; one run each | 0.1.0 | 0.2.0 (c5acf38) | Goal |
|---|---|---|---|
| Nine nodes on each of four eight-core machines: p50 and p99, ms | | 103, **130** | 150 |
| 36 one-core machines: p50 and p99, ms | 119, 201 | 122, **323** | 150: **missed** |
| The longest wait there, s | 0.4 | 1.5 | |
| Actions per CPU-second there | 246 | 252 | |

Why the one-core p99 is worse than 0.1.0's is not known. [Before c5acf38](runs-on-small-machines.md) it was 617-717 ms, and 2.8 s with `--like-browsers`, which has not been run since.

The next runs had up to six machines of eight cores, with several nodes on each, at c5acf38 or shortly before. The baseline's and 0.1.0's are from
one machine, which is quicker.

| Scenario | Baseline | 0.1.0 | 0.2.0 | Goal |
|---|---|---|---|---|
| **`stale`**, 40,000 versions behind: caught up, s | 3.9, 3.1, 3.5 | 1.3, 1.3, 1.7 | 4.3, in one run | 5 |
| Others' p99 meanwhile, ms | 324, 191, 309 | 112, 113, 105 | 182 | 150: **missed** |
| **`backfill-small`**, 120,000 histories: caught up, s | 104, 96, 94 | 23, 24, 25 | 25, 22, 25 | 30 |
| Live typists' p99 meanwhile, ms | 106, 193, 116 | 94, 102, 107 | 121, 126, 154 | 150: **missed** once |
| **`arrivals`**, over three runs: each wave of 600 new readers, p99, ms | | 138-268 | 187-355 | 250: **missed** |
| Other readers' p99 meanwhile, ms | | 132-198 | 167-288 | 150: **missed** |
| 2,000 open one large conversation: the last is in, s | | | 2.8, 3.7, 2.6 | 1: **missed** |
| Other readers' p99 meanwhile, ms | | | 557-875 | 150: **missed** |

The time for 2,000 to open follows the number of load machines, so part of it is the tool's.

### Poor links

Three seeds each, on one eight-core machine. The bursts are of 299766b, `thin-links` of c5acf38 and `thin-import` of 4ed5af9.

| `scenarios/own/` | 0.1.0 | 0.2.0 | Goal |
|---|---|---|---|
| `loss-bursts`: 2% of 100 ms slots lost. p99, ms | 313, in one run | 216, 201, 216 | 250 |
| `idle-bursts`: the same on long, idle links. Longest wait, s | | 2.3, 2.1, 2.5 | 2: **missed** |
| `thin-links`: 3 Mbit/s. p99, ms | 487, 714, 699 | 263, 253, 356 | 300: **missed** once |
| `thin-import`: an import on such a link. Others' p99, ms | | 363, 354, 249 | 400 |

## Failures

While the other two nodes have room, a leader's failure costs little more than the time to notice it. A follower's clients must all reconnect, at about a
millisecond of CPU each. **One-core nodes that are already nearly full take far longer.** One run each, and two of `faults.json`.

| Load | Fault | p99 meanwhile | Longest wait | Goal |
|---|---|---|---|---|
| `faults.json`: the everyday load, with its nodes on six eight-core machines; c5acf38, then 1a74170 | Each fault of one node in turn | | 1.8 and 1.6 s | 5 s |
| | None, at the end | 341 and 133 ms | | 150 ms: **missed** once |
| | The relay restarts (the first run) | | 10.6 s | |
| `own/failover.json`: 1,500 keystrokes/s on one machine, a core a node, before b45c66d | The leader is killed | 199 ms | 0.5 s | 2 s |
| | It is paused | 289 ms | 2.1 s | 5 s |
| | It is cut off | 312 ms | 0.7 s | 5 s |
| `own/large-domain.json --focus 0`: 22,000 clients, a core a node, 8834e2b | A follower is killed | 2.1 s | 7.0 s | 5 s: **missed** |
| `federation.json --focus 0 --typists 0.25`: 22,000 clients and 199 peers, on one-core machines, before c5acf38 | A follower is killed | 17 s | **26 s** | 5 s: **missed** |
| | The leader is killed | 45 s | **95 s**, and 123 s until saved | 2 s: **missed** |

In the last run the survivors' loops were 95-99% busy, and the waits of each phase may include those of the next kill. Every promise held in all of them, and
[the independent checker](../docs/testing.md#the-independent-checker) passed on both recordings of `faults.json`, and on runs with power cuts and partitions.
An earlier run of that scenario, on ef4662e and on machines that other work starved, had waits of 12 s and missed a deadline for catching up.
On 0.1.0 and the commits before it, losing a one-core follower with 10,000 clients took 4.9 to 27 s.
