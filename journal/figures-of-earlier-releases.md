# The figures of earlier releases

What the manual said of 0.2.0 to 0.4.0. [Performance](../docs/performance.md) has the present figures.

## 0.4.0

These stood in the manual of 0.5.0 too, which was [only timed by turns](what-the-fixes-of-0.5.0-cost.md). Nodes, relay and load tool shared 32 AMD EPYC vCPUs. On a *busy* machine, builds and tests ran beside them.
Figures in a list are separate runs. Times are the p99 of `delivered` in ms, unless the row says otherwise. **Bold is a miss.** [The runs of 0.3.0](by-turns-with-7bc1dc8d.md) took turns with these.

| Load | Figure | Result | Goal | Build |
|---|---|---|---|---|
| **`everyday`**: 12 domains, 36,000 clients, 3,000 keystrokes/s, cut to 20 s | p99 | 111, 113, 112 | 150 | 7299829c |
| | The worst group's | 114, 117, 113 | 150 | |
| | The p99, over 0.3.0's by turns | -1%, +5%, **+6%** | +5% | |
| | The nodes' CPU, likewise | -18% on a disturbed host, +1%, -2% | +5% | |
| **`arrivals`**: six waves of 600 readers, and a crowd of 2,000 | Each wave's own | 180-212 | 250 | 7299829c |
| | Other readers meanwhile | 146-**188** | 150 | |
| | The whole crowd is in, s | 0.63 | 1 | |
| **`federation`**: only its largest domain, at 19,000 keystrokes/s, on three nodes sized for one core, on a disturbed host | By group of typists, s. The nodes were full. | **3.1-3.7** | 0.15 | 7299829c |
| **`hot`**: 300 editors of one conversation on 30 domains, cut to its first 25 s | p99 | 142 | 150 | 2899f89f |
| **`stale`**: a domain returns 40,000 versions behind | Caught up, s | 3.4 | 5 | 2899f89f |
| | The worst live group meanwhile | 113 | 150 | |
| **`backfill-small`**: 120,000 histories | Caught up, s | 21 | 30 | 2899f89f |
| | Live typists; returning ones | 113; 431 | 150; 1,000 | |
| | An open, until it is current | 651 | 1,000 | |
| **`surge`**: a sudden sixtyfold overload | Ordinary typists; the flood, s | **1.1**; 2.1 | 1; 3 | Before 4b67d2c6 |
| | Recovery, s | 3.1 | 5 | |
| **`faults`**: the everyday load, cut to its first fault | The leader is killed: longest wait, s | 0.81, 0.85 | 2 | 3f0194a1 |
| | The 20 s after it starts again | 112, 120 | 150 | |
| The whole of it, on a busy machine | Any one node's fault: longest wait, s | 2.6 | 5 | fc78f8de |
| | A whole domain crashes: longest wait, s | 23 | | |
| | Before the faults; after them | **154; 175** | 150 | |
| **`maintenance`**, without history | An upgrade from 0.3.0, and going back: longest wait, s | **1.35, 1.17** | 1 | 0e7b6894, 73ee0fe6 |
| | The leader stops: longest wait, s | 0.44, 0.55 | 1 | |
| | A starved node, after 10 s | 109, 111 | 150 | |
| | One of two relays dies | 109, 112 | 250 | |
| | A node restarts beside a paused one: until the domain serves; that node; the paused one's last clients, s | 0.6; **2.2; 15** | 2 | 73ee0fe6 |
| **`giant`**: one large domain, on three five-core nodes | `saved`; `delivered` at 19,000 keystrokes/s | 113; 109 | 150 | 7299829c |
| | Actions per CPU-second there | **2,475**, which is half of 0.3.0's | 7,500 | |
| | At 48,000 | 135; 121 | 150 | aaa8f25b |
| | At the goal's 58,000 | **254; 196**, and **203; 164**. On a disturbed host, up to **454; 384**. | 150 | aaa8f25b, about 73ee0fe6 |
| On twelve one-core nodes | At 19,000 | 115; 110 | 150 | 1e58f097 |
| | At the goal's 29,000 | **410; 370** | 150 | |
| On three two-core nodes, with 29,000 clients and 13,000 keystrokes/s | A follower is killed: longest wait; until the p99 is under 250 ms, s. The load tool lagged. | **6.5; 7** | 5; 3 | 73ee0fe6 |
| | It returns: `saved`; `delivered` | **355**; 244 | 250 | Before 4b67d2c6 |
| **`own/giant-nodes`**, at half of the goal's load, on twelve one-core nodes | Longest wait for a split; an added node; a drain; a kill, s | 1.6; 0.4; 1.3; 1.0 | 2 | 0e7b6894 |
| On three five-core nodes | The same | 1.6; 1.2; 0.6; **4.3**. On a disturbed host, **2.7; 2.4; 2.3; 3.7**. | 2 | 73ee0fe6, 0e7b6894 |
| **`own/giant-overload`**: one shard gets twice what it holds | Until it has split itself to under 150 ms, s | 125. A further split then cost up to 3.7 s. | 300 | 1e58f097 |
| **`giant-federation`** with a tenth of the clients, on one machine | `saved`; `delivered` | 108; 101 | 150 | 30cf489c |
| | The only relay restarts: longest wait, with its second away, s | **6.3** | 4 | |
| **Slow commits**, in simulated time | Added to the p99 by each ms of a sync; of a round trip between nodes | 2.6-**3.05**; **2.03-2.1** | 3; 2 | Before 4b67d2c6 |
| **[History on disk](#history-on-disk)** | Bytes a keystroke, once packed | 19.9 | 24 | |
| **[Rebuilding](#rebuilding-a-node)** 10 GB, in 22 and 20 s | Share of a plain copy's speed, at round trips of 0; 30 ms | 71%; 80% | 70% | 5eee22e |
| 1 GB, in 2.0 and 2.9 s | The same | **46%; 27%** | 70% | |
| | `saved` meanwhile, at worst | 77 | 200 | |
| **[People](#provisioning-and-finding-people)** | Typists, while SCIM creates 60,000 users in 45 s | 63, 63, 63 | 150 | |
| | Completing a name among 300,000 | 28-29 in three runs | 50 | |
| Six nodes on three cores of a busy machine | The same | **62**, 37 | 50 | About 717b2b5a |
| **[Inbox and search](#inbox-and-search)**, in 5,000; 50,000 conversations, on a busy machine | The first page | 16; **153** | 100 | 5674daf8 |
| | The first one after a restart | **576-625; 1,128-1,370** | 100 | |
| | 40 people search, each once a second | 37; 59 | 200 | |
| | The same without a pause | **278; 314-1,012** in three runs | 200 | |
| **[A store of 5 GB](reading-ahead.md)**, on a busy machine | A whole backup; a later one, s | 33; 1.6 | | 5674daf8 |
| **[Files and mentions](#files-and-mentions)**, on three cores of a busy machine | Typists, while 100 MiB reaches twelve domains in 50 s | **319** | 150 | About 717b2b5a |
| | The slowest mention | 307 | 3,000 | |
| **[Many documents](#beside-hocuspocus)**, on a busy machine | Keys per CPU-second at a p99 under 250 ms, over Hocuspocus's | **1.2 times** | Twice | |

| Scenario | Further options |
|---|---|
| `everyday` | A copy of the file with a warm-up and a peak of 20 s each, and a `history` of 3 |
| `federation` | `--read-copies 0.0005 --focus 0 --phases 1 --max-seconds 30 --max-history 0` |
| `hot` | `--phases 1 --max-seconds 25` |
| `stale` | `--phases 3` |
| `backfill-small` | `--phases 3 --max-seconds 15` |
| `faults`, cut | `--phases 3 --max-seconds 20 --max-history 3` |
| `maintenance` | `--max-history 0`, and `--upgrade-from` 0.3.0 |
| The giants on five-core nodes | `--focus 0 --node-cores 5`, with `--typists` 10 and 12, or 6 for half of the load |
| On one-core nodes | `--focus 0 --nodes 0=12 --node-cores 1`, with `--typists` 4, or 3 for half of the load, or `--typists 6 --shards 0=4 --homes 0=2` |
| On two-core nodes | `--focus 0 --node-cores 2 --typists 2.7 --readers 3.3`, on 16 cores |

### History on disk

`PackBenchmark` counts the difference between two backups of one domain of `everyday.json`, 324,468 keystrokes apart. Before it is packed, a keystroke adds 88.9 bytes to a compacted store.
Packing takes 3 to 7 µs a version off the loop. [The journal](packed-history.md) has the parts, and [what a slow disk costs](reading-ahead.md).

### Rebuilding a node

In `RebuildBenchmark`, three nodes share one disk and use TLS, through a proxy that adds the delay. One is emptied, while 400 people type 4,000 keystrokes a second at its donor. The store is filled offline with rows that do not compress, and each is checked afterwards.
The plain copy sends the same tables through such a proxy, without TLS, checks or load, and syncs once. Both start with the tables out of the kernel's cache.

A rebuild goes at about 0.5 GB/s, and what limits it is not known. The proxy hides TCP's own limit: on a real 30 ms link, Linux's default `tcp_wmem` allows either copy about 130 MB/s.

### Provisioning and finding people

`PeopleBenchmark` runs two domains of three nodes and one shard. Throughout, 300 people type 3,000 keys a second across a relay with 35 ms of delay,
10 ms of jitter and 1% loss, at a p99 of 59 ms when nothing else happens. Sixteen callers work at once. They had two conversations each, so completion with a large inbox was not measured.

### Inbox and search

`SearchBenchmark` puts 40 accounts in 5,000 or 50,000 conversations each, among twice as many conversations and other accounts. A quarter are followed, 400 keep changing, and they average 2,500 characters.
An answer is the first 50 results, for words, parts of words, phrases and Chinese. Up to 300 in each row were checked against a plain scan, and all were right.
Two domains of one node, a relay without delay and the clients shared three cores. [The journal](a-searchs-floor.md) has every row.

### Files and mentions

`FilesBenchmark` ran 13 domains of one node, over links of 1,000 Mbit/s with 35 ms of delay and 1% loss. Typists' p99 was 110 ms before the file.

### Beside Hocuspocus

[benchmarks/peers](../benchmarks/peers/README.md) has the workloads. Lattice is one domain of three one-core nodes, and all three count. Hocuspocus has one core, and neither replicates nor stores.
Nearly each of a key's 12 deliveries is a socket write of its own, and [those alone cost more than the goal allows](what-else-a-keystroke-could-save.md#beside-hocuspocus).

## 0.2.0 and 0.3.0

This is what the manual said at 7bc1dc8d. Only the section on 0.3.0's fixes has figures of 0.3.0.

### Method

    ./lattice bench scenarios/everyday.json --seed 701 --read-copies 0.01 --report report.json
    python3 benchmarks/timeline.py report.json > p99.svg

[The load tool](../docs/load-tool.md) plays each scenario against real processes, and then checks the five promises. The relay takes 30-50 ms each way, and
loses and repeats 1% of frames, so the two hops alone take about 90 ms at p99. Followers' copies are read in full for a sample of
conversations, and compared by hash for the rest.

| Name | Is |
|---|---|
| 0.2.0 | Commit a3ebf5e, unless an earlier one is named. |
| 0.1.0 | Commit 5a9cb20, or one shortly before. The journal has its runs [on one machine](first-release-on-one-machine.md) and [on separate ones](first-release-on-separate-machines.md). |
| Baseline | Commit 0e5168d, [the first that worked](baseline.md). It was not timed again. |
| One machine | Nodes, relay and load tool share 32 AMD EPYC vCPUs, 128 GiB and one disk, on loopback without TLS. Temurin 25. |
| Separate machines | Virtual ones with AMD EPYC processors, 4 GiB a core and TLS. Their network is a tunnel that takes 20-35% of a busy core. Their speed varies by up to a factor of two, and their hosts take processors away. |

### What 0.3.0's fixes cost

Under the everyday load the p99 is within 1 ms of 0.2.0's, an action takes about 8% more processor time, and the median first open takes 12 ms longer.
A killed leader costs at most 0.75 s, against 0.62 s. A small backfill takes about 1 s longer, and its live typists' p99 is 5-25 ms higher.

The two releases took turns on one machine that ran nothing else, each with its own load tool and `--read-copies 0.01`. Every run kept every promise.
`everyday` had seed 701 each time, and the others had 701, 702 and 703. The remaining scenarios have not been timed on 0.3.0.

| | 0.2.0 (3ea1418) | 0.3.0 | Goal |
|---|---|---|---|
| **`everyday`** (23c421b): p99, ms | 106.2, 106.6, 105.8 | 106.4, 107.2, 106.6 | 150 |
| Longest wait, ms | 281, 272, 288 | 236, 255, 254 | |
| Actions per CPU-second | 272, 284, 282 | **272, 250, 262** | |
| Signature checks a second on the node with the most | 1,146, 1,179, 1,151 | **1,310, 1,331, 1,311** | |
| First opens, p50, ms | 36, 32, 35 | **48, 47, 46** | |
| First opens, p99, ms | 236, 228, 233 | 212, 252, 234 | |
| **`hot`** (90253c0): p99 in the first minute, ms | 132, **383**\*, 147 | **156**, 141, 142 | 150: **missed** once by each |
| In the second | 129, **285**\*, 135 | 134, 135, 130 | 150: **missed** once by 0.2.0 |
| Actions per CPU-second | 113, 143\*, 116 | 111, 112, 114 | |
| **`stale`** (90253c0): caught up, s | 3.1, 3.4, 3.6 | 3.1, 3.2, 3.6 | 5 |
| The worst live group's p99 meanwhile, ms | 112, 109, 110 | 120, 115, 113 | 150 |
| **`faults --max-seconds 30`** (a252a74): longest wait when a leader is killed, s | 0.62†, 0.58, 0.52 | 0.59, 0.57, 0.75 | 2 |
| When a leader is paused or cut off, s | 0.69†, 0.59, 0.57 | **1.35**, 0.58, 0.68 | 5 |
| When a whole domain crashes, and restarts 5 s later, s | 13.7†, 13.5, 13.4 | 14.0, 13.9, 13.3 | |
| p99 before the faults, ms | 106†, 105, 108 | 108, 108, 109 | 150 |
| In the 15 s after the first leader is killed | 280†, 111, 117 | 247, 125, 142 | |
| In the 15 s after a leader is cut off | 207†, 110, 119 | **850, 124, 175** | |
| After the faults | 106†, 105, 108 | 107, 106, 110 | 150 |
| Actions per CPU-second | 262†, 266, 260 | **246, 243, 244** | |
| **`backfill-small`** (a252a74): caught up, s | 20.6, 20.8, 20.5 | **21.2, 22.3, 21.3** | 30 |
| The worst live group's p99 meanwhile, ms | 116, 118, 119 | **124, 143, 124** | 150 |
| The worst returning group's | 662, 690, 549 | 511, **1,032**, 513 | |
| Opening a missing conversation, until it is current, p99, ms | 790, 793, 714 | 762, 971, 821 | |
| Actions per CPU-second | 112, 111, 109 | 109, 104, 106 | |

\* The machine's host took processors away, for 1,520 vCPU-seconds during this seed's two scenarios.

† The host took 135 vCPU-seconds during this run. No other turn in the table lost more than 87.

`--max-seconds 30` keeps every fault, and shortens three phases of recovery that last 40 to 60 s. The crashed domain's row includes the phase before
the crash, whose longest wait is 12-14 s in both releases: [its last keystrokes run into the outage](independent-checker.md#a-wait-that-runs-into-the-next-phases-outage).

`hot --rate 5` is 10,000 actions a second. With `--focus 0 --phases 1 --max-seconds 15`, one run on a shared machine had a p99 of **212 ms**, and a longest wait of 355 ms.
That does not compare with runs in which all 30 domains are real. In those, the releases took turns with `--phases 1 --max-seconds 20 --seed 701`:

| `hot --rate 5` | 0.2.0 (3ea1418) | 0.3.0 (fb5e820) | Goal |
|---|---|---|---|
| p99, ms | **730, 541, 586** | **633, 645, 627** | 150: **missed** |
| Longest wait, ms | 1,180, 879, 958 | 1,267, 1,043, 1,093 | |

The host looked disturbed during 0.2.0's first run. Three other runs of 0.2.0 had a p99 of **0.75, 0.65 and 0.68 s**.

One `everyday` run of an earlier 0.3.0 commit, c982fad, had a p99 of **154 ms** while other work shared the machine. Its cause is not known.

### On one machine

0.1.0 and 0.2.0 took turns, with the same three seeds. Every run kept every promise. `stale` had 24 cores, and tests ran on the other eight.

| | Baseline | 0.1.0 | 0.2.0 | Goal |
|---|---|---|---|---|
| **`everyday`**: p99, ms | 155, 129, 1,189 | 106, 105, 106 | 106, 105, 105 | 150 |
| Actions per CPU-second | | 235, 251, 248 | 284, 290, 288 | Twice 0.1.0's: **missed** |
| Relay kB a keystroke | | 11.5, 11.4, 11.5 | 5.7, 5.6, 5.8 | 7 |
| **`hot`**: p99 in the first minute, ms | Falls behind | 126, 124, 125 | 146, **192, 181** | 150: **missed** twice |
| In the second | | 124, 124, 122 | 127, **151, 152** | 150: **missed** twice |
| Actions per CPU-second | | 103, 104, 104 | 115, 115, 117 | |
| **`stale`**: caught up, s | 3.9, 3.1, 3.5 | 1.4, 1.4, 1.5 | 3.2, 3.3, 3.8 | 5 |
| The worst live group's p99 meanwhile, ms | 324, 191, 309 | 106, 108, 122 | 119, 107, 116 | 150 |
| **`surge`**: ordinary typists' p99, s | | 33, 35, 34 | **1.3, 1.7, 1.3** | 1: **missed** |
| Pasters' p99, s | | 33, 33, 34 | **1.3, 1.5, 1.1** | 1: **missed** |
| The longest wait of either, s | | 40, 39, 38 | 2.0, 2.5, 2.0 | 5 |
| The flood's p99, s | | 37, 36, 35 | 1.6, 1.7, 1.5 | 3 |
| Recovery, s | | 18, 15, 15 | 3.1, 2.6, 2.5 | 5 |

`hot` and `stale` are slower than on 0.1.0. `hot`'s p99 is set by [a few slow seconds](by-turns-with-5a9cb20.md#the-rounds-last-code), and the surge's by [its first four](what-a-surge-finds-cold.md).

| Three seeds each | Baseline | 0.1.0 | 0.2.0 | Goal |
|---|---|---|---|---|
| **`arrivals`** (37ec25d, on 22 cores): each wave of 600 new readers, p99, ms | | 138-268 | 141-207 | 250 |
| 2,000 open one large conversation: the last is in, s | | | 0.62, 0.62, 0.67 | 1 |
| Other readers' p99 in the first and last waves, ms | | 132-198 in all | 166-205 | 150: **missed** |
| In the other waves, and beside the 2,000 | | | 127-151 | 150: **missed** by 1 ms, twice |
| One run of 7f056a6 while builds shared the machine: the waves' p99; other readers'; the crowd | | | 237-287; 219-281; 1.35 s | **Missed** |
| **`backfill-small`** (c5acf38, on separate machines), 120,000 histories: caught up, s | 104, 96, 94 | 23, 24, 25 | 25, 22, 25 | 30 |
| Live typists' p99 meanwhile, ms | 106, 193, 116 | 94, 102, 107 | 121, 126, 154 | 150: **missed** once |

#### Poor links

Each ran on four to nine cores of one machine: `loss-bursts` on 299766b, and `idle-bursts` on [a build shortly before this one](what-passes-for-a-queue.md).

| `scenarios/own/` | 0.1.0 | 0.2.0 | Goal |
|---|---|---|---|
| `loss-bursts`: 2% of 100 ms slots lost. p99, ms | 313, in one run | 216, 201, 216 | 250 |
| `idle-bursts`: the same on long, idle links. Longest wait, s | | 1.6, 1.5 | 2 |
| `thin-links`: 3 Mbit/s. p99, ms | 487, 714, 699 | 284, 293, 191, 260 | 300 |
| `thin-import`: an import on such a link. Others' p99, ms | | 299, 322 | 400 |

### On one-core machines

`everyday.json`, cut to 60 s, with each of its 36 nodes on a machine of its own. Only the first run of each release had the same seed and machines.

| | 0.1.0 | 0.2.0 | Goal |
|---|---|---|---|
| p50, ms | 109, 113, 112 | 104, 110, 111 | |
| p99, ms | 244, 247, 256 | **165, 301, 398** | 150: **missed** |
| p99 with `--like-browsers`, in one run of 43c6743 | | **950** | 150: **missed** |
| Actions per CPU-second | 251, 244, 248 | 270, 278, 286 | |

The largest domain's followers are [nearly full there](one-core-tail.md), because the tunnel and the host take half of each core. Their loops were 58-67% busy in the quickest run, and 74-85% in the others.

### The full federation

`federation.json` is the target: 200 domains, 2 million accounts, 600,000 clients and 50,000 keystrokes/s, through a series of faults. One run of b5ae801 finished and kept every promise.

| One run each | 0.1.0, all the typing | 0.1.0, half | 0.2.0, all the typing | Goal |
|---|---|---|---|---|
| p50 and p99 at the peak, ms | Fell behind | p99 285 | 123, **171** | 150: **missed** |
| p99 after the faults, ms | | | **167** | 150: **missed** |
| A busy host's leader is killed: longest wait, s | | 4.8 | 1.6 | 2 |
| A domain returns after 30 s: caught up, s | | 18 | 10.5 | 60 |
| 150 domains return: caught up, s | | 139 | 167 | 600 |
| Meanwhile, the p99 of those who never left, ms | | | **635** | 300: **missed** |
| Domains that changed leader without a fault | | 5 | None | None |
| Nodes' CPU for a keystroke, ms | | 6.4 | **4.25** | 2: **missed** |
| Cores in all | 824 | 580 | 936 | |

- No one stage takes the excess. A keystroke waits for a round and its commit at the host, and again at the reader's domain, and each of the four waits has a p99 of 6-24 ms.
- The largest domain's ordering thread was 72% busy at the peak, and 95% while the 150 returned.
- In the warm-up's first 12 s, the busiest conversation's keystrokes waited up to 8.6 s, because its host paced them too slowly. Keystrokes now [leave the pace after 250 ms](a-crowd-on-cold-nodes.md), which has not run at this size.
- The nodes had 696 cores. Six domains had the quickest four-core machines, one for each node, which flatters the result. The other 582 nodes shared 78 of eight cores, with siblings apart.
  The relay had 72 cores and the load tool 168. [The journal](the-second-full-runs.md) has the stages.

With `--focus 0` only the largest domain is real. Its nodes were pinned to their cores, and the tunnel ran on others. One run each, of about 3162bb8:

| Cores a node | Share of the typing | p99 | Leader's loop |
|---|---|---|---|
| 1 | 0.4 | 121 ms | 42% |
| 4 | 0.8; all | 169; 397 ms, with stand-ins that were nearly full | 51%; 53% |
| 4 | Twice | **Falls behind** | 98% |

### The full backfill

In `backfill.json`, 150 domains return at once and each lacks 50,000 conversations of one host. The host had four-core machines, and the other 477 nodes shared 28 of eight cores. Every promise held.

| One run each | 0.1.0 | 0.2.0 (43c6743) | Goal |
|---|---|---|---|
| Caught up, s | 324 | 246 | 300 |
| Live typists' p99 meanwhile | 1.1 s | **364 ms** | 150 ms: **missed** |
| Returning typists' p99, s | 5.9 | **3.6** | 1: **missed** |
| Opening a missing conversation, p99: until it shows, and until it is current, s | 8.9 | 0.9, **5.3** | Current in 1: **missed** |

The waits of seconds are all in the first six, while the host orders the outage's 120,000 keystrokes. The live typists' delay lies between the nodes, behind 59 MB/s of history.

### Failures

While the other two nodes have room, a leader's failure costs little more than the time to notice it. A follower's clients must all move.
**One-core nodes that are already nearly full take far longer.** Each row is one run, and every promise held.

| Load | Fault | Longest wait, s | Goal |
|---|---|---|---|
| `faults.json`: the everyday load, on 28 cores of one machine | Each fault of one node in turn | 0.83 | 5 |
| The same | A whole domain crashes and restarts | 14 | |
| `own/large-domain.json --focus 0`: 22,000 clients, a pinned core a node, on one machine; 37ec25d | A follower is killed; the leader | 2.2; 1.3 | 5; 2 |
| The same with TLS, on a slower machine that was past its capacity | The same | 3.2; **2.3** | **Missed** for the leader |
| `federation.json --focus 0 --typists 0.5`: also 199 peers, on one machine | The same | 2.7; **2.3** | **Missed** for the leader |
| The same at `--typists 0.25`, on one-core machines | The same | **13; 31** | **Missed** |

In those runs the longest wait until `saved` was up to 7 s longer. On 0.1.0, losing a one-core follower with 10,000 clients took 4.9 to 27 s.

### Beside other systems

[benchmarks/peers](../benchmarks/peers/README.md) has the workloads and commands. Lattice is one domain of three one-core nodes, and all three count.
The others have one core, and neither replicate nor store. A rate holds if its p99 is under 250 ms. These are single runs of 8834e2b or a build shortly before,
on one eight-core machine. In the first row Lattice had `-Xms768m`, touched at the start; with defaults, 6,000 keys/s had a p99 of 736 ms.

| Workload | Lattice | Hocuspocus | Goal |
|---|---|---|---|
| Many documents: keys/s, p99, and keys per server CPU-second | 4,500, 136 ms, 2,094 | 2,500, 261 ms, 2,543 | Twice the keys per CPU-second: **missed** |
| The same, past the limit | 10,500, 542 ms, 3,808 | 3,500, 570 ms, 3,506 | |
| One document of 300 editors: keys/s, p99 | 4,000, 129 ms; 7,000, 309 ms | 1,500, 444 ms | |
| 2,000 edits, 40,000 versions behind: converged | 235 ms | 477 ms | Half: met narrowly |

With one document the clients' five cores limit both, so that row does not rank the servers. With many, nearly each of a key's 12 deliveries
is a socket write of its own, which costs the kernel 14-27 µs. [0.1.0's runs](first-release-on-one-machine.md#beside-other-systems), on other machines, had about as many keys per CPU-second as Hocuspocus.

### Where the time goes

A node's profile is flat: no function of Lattice's has over 3% of a follower's loop. [Applying an edit](cost-of-an-edit.md) takes about 8 µs
of that loop, and checking a signature 35 µs. At the everyday load, about a third of the CPU is [the fixed cost of the log's rounds](the-third-disk.md).
So a keystroke's cost falls as load rises, until [the leader's one ordering thread](the-ordering-thread.md) is full.
[benchmarks/variants](../benchmarks/variants/README.md) and the journal have both sides of each trade-off.
