# Release 0.1.0 on one machine

The runs that led up to 5a9cb20, each with its commit. [docs/performance.md](../docs/performance.md) has the present figures.

The figure is the time from a keystroke's scheduled moment until it is in the document of a client on
another domain. [The next entry](first-release-on-separate-machines.md) has the runs on separate one-core machines,
which are slower.

## Method

    ./lattice bench scenarios/everyday.json --seed 701 --read-copies 0.01 --report report.json
    python3 benchmarks/timeline.py report.json > p99.svg

All nodes, the relay and [the load tool](../docs/load-tool.md) share one virtual machine: 32 AMD EPYC vCPUs,
128 GiB, one disk, Temurin 25, loopback without TLS. The relay takes 30-50 ms each way, and loses and
repeats 1% of frames, so two hops alone take about 90 ms at p99. No run of the product in this entry lost, repeated or
reordered anything, and all caught up. Except in the five seeds of `faults.json`, its runs read 1% of followers' copies in
full and compared the rest by hash.

The baseline is commit 0e5168d. Where it is shown, the two took turns with the same seeds, on a Zen 3 machine that ran nothing else.
The other runs had a Zen 5 machine whose speed depended on its host's other tenants: the everyday load took 9 cores
when it was *quick*, and 15-17 when it was *slow*. Each table names its commit; fb6959d is the latest that was timed.

## Everyday load

`everyday.json`: 12 domains, 30,000 conversations, 36,000 clients, 3,000 keystrokes/s. The baseline had seeds 701-703. The product had 831-833, on the same kind
of machine, by turns with 6defae7, whose p99 was 106, 107 and 109 ms.

| | Baseline ¹ | fb6959d | Target |
|---|---|---|---|
| p50, ms | 89, 87, 93 | 90, 90, 90 | |
| p99, ms | 155, 129, 1,189 | **106, 107, 107** | 150, then 120 |
| p99.9, ms | 273, 155, 19,845 | 111, 114, 114 | 300 |
| Actions per CPU-second, all 36 nodes | 192, 216, 182 | 243, 230, 234 | |
| Largest node, MiB | 1,108, 1,116, 1,128 | 1,278, 1,278, 1,267 | 1,536 |

¹ The virtual machine was kept waiting by its host during the baseline's first and third runs.

## Heavier loads

| `hot.json`: 300 editors on 30 domains. Seeds 704-706. | Baseline | 152215d | Target |
|---|---|---|---|
| p99 in the first minute, ms | Fell behind | **132, 125, 135** | 150 |
| p99 in the second, ms | | **126, 123, 123** | 150 |
| Deltas ordered a second | | 1,999-2,004 | 1,900 |

The baseline was stopped after 260 s each time; the product takes about 170. On the slow Zen 5 machine, one run of 713547e **missed**, with 225 and 194 ms; 6defae7 had 135 and 147 just afterwards. That is probably a regression, and its cause is not known.

| Run | Commit and machine | p99, ms | Actions per CPU-second | Target |
|---|---|---|---|---|
| `everyday.json --typists 3`: 9,000 keystrokes/s, seeds 711-714 | 152215d, slow | 230, 177, 147, 146 | 472, 452, 446, 447 | 150 ms: **missed** in two |
| The same, seed 812 | 028f710, slow | 152 | 469 | **Missed** |
| The same, while other work took eight of the cores | e26f128, slow | 102,000 | 535 | |
| `--typists 4`, the highest factor seen to hold | a63bb69, quick | 129 | 715 | |
| `hot.json --rate 5`, by minute | 6defae7, slow | 824, then 889 | 590 | 150 ms: **missed** |

With `--rate 5` the machine is full: 90 nodes and 300 clients each apply 10,000 edits a second.
[On separate machines](first-release-on-separate-machines.md#a-hot-conversation) it has 288-401 ms.

Nothing sheds load. While a host's leader has more than it can do, [some of its conversations stand still](a-leader-past-its-capacity.md)
until the load falls. Nothing is lost.

## Returns after an outage

| `stale.json`, seeds 701-703 | Baseline | 9edd078 | Target |
|---|---|---|---|
| Caught up, s | 3.9, 3.1, 3.5 | **1.3, 1.3, 1.7** | 5 |
| The worst live or bystander group's p99 meanwhile, ms | 324, 191, 309 | **112, 113, 105** | 150 |
| The load tool's own lag at p99, ms | 114, 26, 74 | 3, 3, 3 | |

Much of that gain is in the Java client and the load tool, whose returning clients share threads with the live ones.

| `backfill-small.json`, seeds 704-706 | Baseline | 152215d | Target |
|---|---|---|---|
| Caught up, s | 104, 96, 94 | **22.9, 23.5, 24.5** | 30 |
| `live` p99 meanwhile, ms | 106, 193, 116 | 94, 102, 107 | 150 |
| `live` p99 during the outage, ms | 4,982, 4,424, 4,628 | 93, 100, 103 | |
| `returning` p99, ms | 192, 579, 482 | 332, 346, 339 | 500 |
| Opening a missing conversation, p99, ms | 93, 97, 86 | 70, 76, 66 | 1,000 |

`returning` typists wait only in the first second, which is a smaller share of the baseline's longer phase.

## Other links and audiences

Four domains and 580 actions/s, by turns with 6defae7 on the Zen 3 machine, seeds 831-833. The three scenarios ran together, on 6, 6 and 20 cores.

| p99, ms | 6defae7 | fb6959d | Goal |
|---|---|---|---|
| `own/thin-links.json`: 3 Mbit/s | 26,235, 42,271, 47,104 | 487, 714, 699 | 300: **missed** |
| `own/reordering.json`: 3% lost, and 10% late by 150 ms | 215, 202, 205 | **133, 127, 133** | 150 |
| `own/audience.json`: the 4,000 viewers of one conversation | 136, 133, 135 | **123, 120, 123** | 150 |
| Other conversations' readers meanwhile | 135, 131, 133 | **104, 103, 105** | |

## Other scenarios

152215d on the slow machine, several at a time, with 8 to 12 cores each. One run each, unless more are shown.

| Run | Result | Target |
|---|---|---|
| `own/stale-400k.json` | Caught up in 6.8 s. Live and bystander p99 was 166-182 ms meanwhile. | |
| `own/long-history.json`: opening 1,000,000 versions, three seeds | Once loaded: 55, 43, 36 ms. Just after a restart: 254, 291, 297 ms on the host, and 187, 242, 163 on a follower. The client decodes each message only when it is read. | 200 ms: **missed** after a restart |
| `own/quiet-links.json` | p99 95 ms | |
| `own/long-delays.json`: 20-300 ms each way | p99 594 ms | |
| `own/loss-bursts.json`: 2% of 100 ms slots lost | p99 313 ms, and the longest wait 6 s. On 8776d5c a four-domain version had 223 ms and 0.5 s, against 272 ms and 1.2 s before. | |
| `own/large-messages.json` | p99 99 ms while they are edited, and 101 ms while they are opened | |

## While nodes fail

`faults.json` is the everyday load with one fault at a time. Seeds 601-604 ran on 9edd078, and 605, which is plotted, on
152215d. All had the slow machine, recorded every message, and most shared it with a checker or a build. The last column is one run of a63bb69 on the
quick machine. [The independent checker](../checker/README.md) passed on all five recordings.

![The p99 of each second of faults.json](faults-p99.svg)

| Fault | p99 over its phase, ms | Longest wait, s | Limit | Quick: p99, longest |
|---|---|---|---|---|
| None, at the start | 108, 111, 119, 116, 112 | 0.5, 0.4, 0.4, 0.4, 0.6 | | 104 ms, 0.3 s |
| A host's leader is killed | 195, 116, 112, 129, 156 | 0.6, 0.4, 0.4, 0.4, 0.5 | 2 s | 105 ms, 0.3 s |
| It is killed again, and a restarted node takes over | 177, 118, 114, 204, 148 | 0.4, 0.4, 0.4, 0.5, 0.5 | 2 s | 105 ms, 0.3 s |
| A small domain's leader is killed | 107, 107, 113, 108, 234 | 0.3, 0.3, 0.5, 0.4, 0.5 | 2 s | 104 ms, 0.3 s |
| The leader is paused | 257, 126, 273, 346, 281 | 2.7, 0.6, 0.7, 0.9, 0.6 | 5 s | 105 ms, 0.4 s |
| It resumes | 142, 108, 109, 120, 186 | 1.6, 0.6, 0.6, 1.0, 0.8 | 5 s | 105 ms, 0.5 s |
| The leader is cut off | 837, 116, 141, 266, 225 | 1.5, 0.6, 0.5, 0.9, 0.8 | 5 s | 105 ms, 0.4 s |
| A follower is killed | 154, 219, 138, 168, 162 | 1.0, 1.6, 1.2, 1.3, 1.4 | 5 s | 105 ms, 0.3 s |
| A node returns with an old disk | 109, 108, 112, 120, 134 | 0.3, 0.4, 0.4, 0.4, 0.5 | 5 s | 105 ms, 0.3 s |
| A node returns with an empty disk | 108, 108, 155, 116, 132 | 0.3, 0.3, 0.5, 0.4, 0.4 | 5 s | 105 ms, 0.4 s |
| All three nodes of a domain are down for 5 s | | 15, 15, 13, 19, 23 | | 9.6 s |
| None, at the end | 107, 107, 115, 111, 132 | 0.3 in each | p99 150 ms | 104 ms, 0.3 s |

On fb6959d, one more seed passed the checker, on the slow machine. Its p99 after the three kills of a leader was 247, 153 and 108 ms, with
waits of at most 0.8 s. The longest wait under any fault of one node was 1.8 s, and for a whole domain 11 s.

A leader has few clients, so its failure costs about the 0.2 s that it takes to notice. A follower's clients must all reconnect.
An idle client notices a paused node only after up to 3 s.

## Beside other systems

[benchmarks/peers](../benchmarks/peers/README.md) has the workloads and commands. Lattice is one domain of
three one-core nodes, and all three count. The others have one core, and neither replicate nor store.
Commit 16c4b42 and one small change to the log, with `--warmup 40 --seconds 10`, seeds 1, 2 and 3, and the systems taking turns. Each run
had its cores to itself (8, or 16 for one document), with another such run beside it. A rate holds if p99 stays under 250 ms.

| Workload | Lattice | Best other | Target |
|---|---|---|---|
| Many documents, both near their limit: keys per server CPU-second | 3,725, 3,878, 3,928 at 10,500 keys/s (p99 449, 304, 773 ms) | Hocuspocus: 3,907, 3,511, 3,531 at 3,500 (p99 151, 398, 263 ms) | Twice: **missed**, at about the same |
| One document of 300 editors, p99 | 10,000 keys/s a core, 30,000 in all: 236, 462, 1,502 ms | Hocuspocus, batched, at 5,000: 266, 232, 269 ms | Twice: **missed** in two of three |
| The same runs: keys per server CPU-second | 18,114, 14,593, 14,138 | 6,138, 6,484, 5,952 | |
| 2,000 edits, 40,000 versions behind: converged, ms | 210, 238, 227 | Hocuspocus: 383, 452, 456 | Half: **missed** narrowly, at 0.55, 0.53 and 0.50 |
| The slowest live key meanwhile, ms | 118, 161, 115 | 240, 214, 222 | |

One run each at other rates:

| Workload | Lattice | Others |
|---|---|---|
| Many documents | 14,000 keys/s: p99 734 ms, 4,752 keys per CPU-second | Hocuspocus at 4,500: 450 ms and 4,514. ShareDB at 3,500: 1,008 ms and 3,492. |
| One document | 39,000: falls behind, and has not caught up 8 s after the typing stops. | Hocuspocus, batched: 838 ms at 4,500, 353 ms at 6,000, and falls behind at 8,000. |
| Light load | p99 93 ms, over a floor of 80 | |

Those runs predate the [line of writes](where-delay-should-gather.md). With it, the many-documents p99 fell from 210 to 124 ms at 7,000 keys/s, and from
1,987 to 865 at 15,000, in one run each on the slow machine. Keys per CPU-second rose by under a tenth.

With many documents, nearly each of a key's 12 deliveries is a socket write of its own, and the kernel's share of those is over half of
Lattice's time. At 30,000 keys/s in one document the busiest client process uses 84-99% of its core. Of a stale return, 120 ms is the link.

## Where the time goes

A node's profile is flat, and follows the memory that it touches more than the work that it does. On a
leader at 9,000 edits/s, checking signatures, writing to clients, the collector and writing the store take a
twentieth to a tenth each. A log round costs each node about half a millisecond whatever it carries, so the cost of a keystroke
falls as load rises, until the leader's one thread is full. The trade-offs behind the design, with both sides
measured, are in [benchmarks/variants](../benchmarks/variants/README.md) and the journal.
