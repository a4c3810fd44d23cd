# The baseline of 0.6.0 at full size

**The baseline is d6fbab1c:** the new rig and [the known storms removed](clients-that-stay.md), with no redesign.

## The questions

1. Where do a keystroke's milliseconds go in `giant-federation.json`, and can borrowed virtual machines judge 150 ms at all?
2. The same for the peak of `federation.json`, which last ran on 0.2.0.
3. Added later: what does [the scheduler](one-scheduler.md) change, and does the giant hold with clients that behave as pages do?

One machine of 32 cores cannot say. The giant's nodes alone have 48 cores, and the federation's have 654.

## The answers

**150 ms is missed in both.** The giant's best peak had a p99 of 188 ms for `delivered` and 228 for `saved`, against 41 s before. The federation had 840 ms.
Every run that finished kept every promise and converged. Each figure is from one run, and what the hosts stole differed more between runs than the builds did.

| Run | Build | The rig | `peak`: `delivered` p50, p99 | Stolen from the nodes' machines | Ten empty hops: p50, p99 |
|---|---|---|---|---|---|
| Giant 1, whole | 22fbdbe1 | 8 load machines, with small heaps; 2 for the relay | 1,678; 45,957 | 10.3 cores | |
| Giant 2, whole | Baseline | The same with large heaps; 3 for the relay | 164; 2,860 | 6.9 | 46; about 1,000 |
| **Giant 3**, two phases | Baseline, with b7d9d34c's smaller client | 18 load machines; 4 for the relay | **108; 188** | 2.6 | 32; 95 |
| Giant 4, two phases | b7d9d34c, which signs at once, and the scheduler | The same machines and seed | 177; 602 | 4.9 | 36; 167 |
| Federation, `peak` | Baseline | 44 load machines; 20 for the relay | 162; 840 | 96 of 732 | |

The giant ran with `--focus 0 --nodes 0=12 --shards 0=9 --homes 0=6`. Each node was pinned to four of its machine's eight cores, and the stand-ins had 10 to 12 machines of eight.
We probed the machines for a few seconds first, and gave the nodes and the relay the least stolen, which flatters the result. Steal then moved about anyway: a fifth of the machines lost 40-50% for a minute at a time.
In the federation, domains 0-4 and 20 had a machine for each node, pinned to four cores. The other 582 nodes shared 78 machines of eight, and were each told that they had one core. Nothing was chosen there.

## What stands in the way

`benchmarks/hops.py` sends a datagram that does no work through ten of the run's machines, which is about a keystroke's path between two followers. With nothing else running it took 14 ms, and 24 at p99.
Beside the giant it took what the last column says. These machines pass every packet through one thread in user space, which takes about 1.5 cores of a node's machine, and drops packets past some 55,000 a second.
The probe is a Python process and waits for a core as any thread does. So on the best of these runs, ten hops alone had a p99 of 95 ms, where two crossings of the relay leave 55.
**These machines can show a storm or a cost, but cannot confirm 150 ms.** A node there sends and gets 42,000 packets a second, so fewer writes would shorten every hop.

## Giant 3

Times are p50 / p99 in ms. The limit is the relay's delay on each traced keystroke's own way, and the quickest 1% of commits. CPU is ms a keystroke, whose floor is about 0.19, and machines' figures are cores. The clocks agreed within 2.0 ms.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 47.4 / 90.8 | 108 / 188 | 53.2 / 178 | 67.5 / 228 |  | 0.52 | 20.10 + 6.31 (16.36) | 0.64, 18.72, 2.56 | 0.7 / 8.0 | 59.8 relay to the host, with repairs; 33.6 relay to the follower, with repairs |
| node-lost | 45.4 / 91.8 | 132 / 7,706 | 69.3 / 4,329 | 90.7 / 1,710 |  | 0.54 | 21.40 + 6.03 (22.09) | 0.48, 16.53, 4.42 | 0.8 / 47.4 | 767 waiting to be submitted; 458 socket, until the client has applied it |

In `peak` the groups' p99s were 233 ms for partners' readers, 185 for the incident and 177 for the audience. The mean parts of the typical keystroke, and of the slowest 1%:

| Typical / slowest 1% | delivered | delivered locally | saved |
|---|---|---|---|
| the load tool's lag, or the document loading | 1.0 / 1.3 | 1.1 / 2.4 | 1.3 / 2.4 |
| in the client: throttled, or not connected | 0.1 / 14.9 | 0.1 / 0.8 | 0.2 / 9.5 |
| socket, until the gateway has read it | 9.5 / **31.9** | 3.8 / 5.6 | 4.7 / 17.7 |
| gateway to shard | 4.5 / 5.7 | 5.6 / 5.1 | 7.4 / 2.3 |
| shard to its leader | 0.0 / 0.0 | 5.0 / 7.2 | 6.2 / 1.9 |
| waiting to be submitted | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| waiting for the submission's signature | 18.8 / 12.5 | 0.0 / 10.9 | 0.0 / 11.5 |
| relay to the host, with repairs | 50.1 / **59.8** | 0.0 / **38.8** | 0.0 / **53.5** |
| host: packet queue | 2.2 / 4.4 | 0.0 / 3.3 | 0.0 / 6.7 |
| host: checked and lined up, through a home if any | 2.9 / 2.9 | 0.0 / 0.1 | 0.0 / 1.8 |
| host: waiting for a round | 7.6 / 9.3 | 10.7 / 5.3 | 6.9 / 7.9 |
| host: commit and apply | 6.2 / 8.1 | 8.9 / 5.1 | 10.2 / 10.1 |
| host: signing the head | 0.0 / 1.0 | 0.0 / 0.6 | 0.0 / 1.9 |
| host: history feed | 0.0 / 0.1 | 0.0 / 0.1 | 0.0 / 0.3 |
| host: inner link to the home |  |  | 0.0 / 2.2 |
| host: home, until sent |  |  | 0.0 / 0.1 |
| relay to the follower, with repairs | 11.5 / **33.6** | 0.0 / **72.1** | 0.0 / **74.0** |
| follower: packet queue | 0.4 / 1.6 | 0.0 / 5.8 | 0.0 / 9.2 |
| follower: waiting for a gap to fill, or a round | 0.8 / 2.1 | 0.0 / 7.4 | 0.0 / 6.8 |
| follower: commit and apply | 1.2 / 3.3 | 0.0 / 11.0 | 0.0 / 10.8 |
| checking and showing | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.1 |
| shard to gateway | 5.7 / 5.2 | 4.5 / 5.0 | 5.7 / 3.8 |
| gateway: waiting to write | 6.3 / 1.3 | 10.1 / 0.8 | 20.1 / 3.1 |
| socket, until the client has applied it | 5.9 / 16.9 | 4.5 / 8.0 | 5.7 / 12.7 |
| not sent live: reconnecting, or resuming |  |  | 0.5 / **35.4** |
| **in all** | 135 / 216 | 54.3 / 195 | 68.8 / 286 |

The nodes' 26.4 cores were 12.4 in shards' loops and 9.9 in sockets' threads. The last keystrokes were last for no one reason: they crossed the relay twice, or were repaired, and each hop added a little.
After the node's loss the longest `saved` was 10 s, against a goal of 2. Clients were asked to move 1,476 times in the run, and 35,862 times in giant 2, against 536,000 before.

## Giant 4, with the scheduler

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 49.2 / 95.4 | 177 / 602 | 77.0 / 304 | 86.0 / 596 |  | 0.49 | 19.87 + 5.42 (14.31) | 0.64, 18.02, 4.86 | 0.8 / 8.0 | 315 in the client: throttled, or not connected; 77.4 relay to the host, with repairs |
| node-lost | 47.2 / 96.4 | 228 / 15,237 | 81.6 / 12,503 | 92.1 / 8,509 |  | 0.50 | 20.29 + 5.10 (15.74) | 0.48, 16.90, 2.97 | 0.7 / 35.4 | 3,085 not sent live: reconnecting, or resuming; 1,582 host: packet queue |

It used 4% less CPU, and was slower. That is **not shown to be the hosts' doing,** though they stole twice as much, the empty hops were slower, one stand-ins' machine lagged throughout, and so did the node d0-node1.
For the typical `delivered` keystroke, the wait for the host's round went from 8 to 23 ms, its commit from 6 to 26, and the way through a home from 3 to 14. Clients' throttles were the largest part of the slowest 1%.
The longest `saved` after the loss was 25 s. The two builds must be run by turns before the scheduler is called a gain at this size.

## Giant 2, all phases

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 42.5 / 91.0 | 164 / 2,860 | 76.8 / 2,533 | 106 / 1,322 |  | 0.54 | 21.21 + 6.49 (21.00) | 0.65, 16.41, 6.90 | 0.7 / 7.3 | 4,784 socket, until the client has applied it; 61.0 in the client: throttled, or not connected |
| node-lost | 44.0 / 91.0 | 164 / 11,510 | 73.2 / 7,439 | 95.1 / 4,713 |  | 0.53 | 21.50 + 5.75 (22.14) | 0.46, 16.01, 2.91 | 0.7 / 4.5 | 1,527 waiting to be submitted; 1,428 host: packet queue |
| node-replaced | 42.5 / 93.0 | 156 / 2,607 | 86.2 / 2,273 | 114 / 1,204 |  | 0.57 | 22.17 + 6.79 (21.59) | 0.55, 16.16, 5.92 | 0.7 / 5.8 | 3,352 socket, until the client has applied it; 42.9 relay to the host, with repairs |
| tenth-away | 39.5 / 87.0 | 133 / 2,328 | 81.1 / 1,727 | 105 / 16,579 |  | 0.55 | 21.76 + 6.58 (20.25) | 0.55, 16.99, 4.13 | 0.7 / 5.3 | 1,541 socket, until the client has applied it; 1,366 relay to the host, with repairs |
| tenth-return | 42.5 / 91.0 | 151 / 1,612 | 83.0 / 1,537 | 105 / 768 | 15.8 s, 26.1 s, 29.8 s | 0.55 | 21.74 + 6.49 (19.91) | 0.60, 17.40, 3.65 | 0.8 / 19.1 | 2,088 socket, until the client has applied it; 48.8 relay to the host, with repairs |
| after | 42.5 / 91.0 | 129 / 907 | 59.4 / 562 | 74.3 / 736 |  | 0.50 | 19.79 + 5.97 (17.94) | 0.64, 16.25, 5.17 | 0.7 / 3.3 | 824 socket, until the client has applied it; 367 in the client: throttled, or not connected |

The load machines' network was full, so seconds passed between a node's write and the client. The clocks agreed within 3.5 ms. In giant 1 the relay's machines were stolen too, and the links [collapsed](a-full-link.md).

## The federation's peak

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 83.7 / 93.7 | 162 / 840 | 155 / 872 | 148 / 804 |  | 4.32 | 180.09 + 35.70 (112.98) | 7.03, 84.74, 96.12 | 0.7 / 8.9 | 406 in the client: throttled, or not connected; 207 relay to the host, with repairs |

| Typical / slowest 1% | delivered | delivered locally | saved |
|---|---|---|---|
| the load tool's lag, or the document loading | 1.0 / 0.8 | 1.0 / 0.9 | 1.0 / 1.0 |
| in the client: throttled, or not connected | 0.4 / **406** | 0.2 / **698** | 0.1 / **395** |
| until sent again: reconnecting, or deferred | 0.0 / 5.4 |  | 0.0 / 34.8 |
| socket, until the gateway has read it | 4.7 / 27.2 | 4.2 / 18.8 | 3.6 / 35.5 |
| gateway to shard | 0.1 / 92.8 | 0.1 / **193** | 0.1 / 17.8 |
| shard to its leader | 5.6 / 91.0 | 4.4 / 160 | 4.0 / 52.7 |
| waiting to be submitted | 0.0 / 43.2 | 0.0 / 23.5 | 0.0 / **204** |
| waiting for the submission's signature | 6.9 / 24.9 | 6.2 / 43.8 | 6.1 / 24.5 |
| relay to the host, with repairs | 46.0 / **207** | 47.1 / 167 | 46.5 / **142** |
| host: packet queue | 1.6 / 30.0 | 1.2 / 13.9 | 0.8 / 36.4 |
| host: checked and lined up, through a home if any | 0.1 / 1.7 | 0.2 / 3.8 | 0.2 / 10.7 |
| host: waiting for a round | 11.5 / 25.4 | 9.9 / 16.4 | 7.4 / 23.4 |
| host: commit and apply | 7.0 / 48.7 | 7.5 / 25.5 | 7.6 / 71.3 |
| host: signing the head | 0.6 / 12.0 | 0.6 / 13.5 | 0.6 / 21.9 |
| host: history feed | 0.6 / 61.9 | 0.4 / 39.0 | 0.3 / 46.3 |
| host: inner link to the home | 0.1 / 1.3 | 0.1 / 0.4 | 0.2 / 9.8 |
| host: home, until sent | 0.0 / 0.1 | 0.0 / 0.0 | 0.0 / 0.5 |
| relay to the follower, with repairs | 49.6 / **176** | 49.0 / 118 | 46.9 / 115 |
| follower: packet queue | 0.9 / 15.9 | 0.8 / 9.9 | 0.7 / 31.9 |
| follower: waiting for a gap to fill, or a round | 6.9 / 36.2 | 7.3 / 15.3 | 7.1 / 16.3 |
| follower: commit and apply | 10.0 / 58.0 | 9.0 / 56.6 | 8.2 / 58.3 |
| checking and showing | 1.5 / 6.9 | 0.9 / 0.1 | 0.2 / 5.0 |
| shard to gateway | 0.2 / 1.2 | 0.2 / 17.1 | 0.2 / 3.1 |
| gateway: waiting to write | 1.5 / 17.8 | 1.4 / 38.7 | 1.4 / 15.6 |
| socket, until the client has applied it | 5.2 / 29.9 | 4.9 / 14.9 | 4.5 / 23.8 |
| not sent live: reconnecting, or resuming | 0.0 / **185** | 0.0 / 28.7 | 0.0 / 17.9 |
| **in all** | 162 / 1,606 | 157 / 1,717 | 148 / 1,414 |

The clocks agreed within 2.1 ms. A keystroke put 9.6 frames and 7.2 kB through the relay, and its CPU floor is about 0.9 ms. Signing and the two rounds are 25 ms of the typical one, and the rest above the limit is hops and commits.
The slowest were throttled by their clients, at the request of nodes on stolen machines, or were at domain 7, two of whose nodes lost about 40% of their cores. Eleven of the 160 machines lost over a quarter.

## What failed

| Run | What happened | Since |
|---|---|---|
| The baseline, on the third rig | A stand-in died at its start, in a race on a loop's table of meters. Shards that share a loop had the same race. | Fixed |
| 52b62aed | The new rule for slow nodes called five of twelve idle nodes slow, and the placement never settled. | [Narrowed](a-node-at-half-speed.md). The next run settled, though verdicts still came and went. |
| 7afadb8b `--like-browsers` | Connecting slowed, and then stopped for two minutes with 2,500-3,600 of a worker's 6,300 clients still to come. The run gave up before any typing. | **Open, and not diagnosed.** Each page holds a second connection, which makes 25,000 on a node that has 19,000 places. That is a guess, and that build has not run plain at this size either. |

Our wrong guesses: that the first rig's trouble was CPU, when it was a heap and then packets; and that a quiet machine would stay quiet.

## What it cost

650 core-hours, of which the federation took 245. About 180 went on the three failures, and on machines that stood idle between runs. Twice we waited for a phase of a run that had already died.
