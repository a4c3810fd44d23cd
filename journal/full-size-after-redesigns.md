# The giant after the redesigns

## The questions

1. With shorter rounds, the shortcut to leaders, cheaper checks and warmer homes, where do the giant's milliseconds go, and how long does a lost node cost?
2. Does it connect and hold with clients that behave as pages do?
3. With bundles, how long does the whole `backfill.json` take, and what do typists meet meanwhile?
4. Does the one connection for each pair of nodes repay its longer hops, and does a new home that waits for its shards shorten a loss?

One machine has under half of the cores that these runs keep busy.

## The answers

**150 ms is still missed.** The part that is ours fell: an edit that crosses the relay twice has a median of 115-126 ms outside the incident, where [the baseline](full-size-baseline.md) had 138-153, and the relay alone takes 80.
Some of that is the rig's, whose [clients now sit beside their nodes](clients-beside-nodes.md). The p99 follows what the hosts steal. Every run kept every promise and converged, and each figure is from one run.

| Run | Build | Machines | `peak`: `delivered` p50, p99 | `saved` p99 | Nodes' cores | Stolen from their machines | Ten empty hops: p50, p99 | Longest `saved` after the kill |
|---|---|---|---|---|---|---|---|---|
| Baseline | d6fbab1c | Chosen | 108; 188 | 228 | 26.4 | 2.6 | 32; 95 | 10 s |
| A, all phases, twelve homes | a42d54a7 | As they came | 457; 1,124 | 1,294 | 28.1 | 16.7 | 43; about 120 | 34 s |
| B, two phases | See below | Chosen | 103; 471 | 299 | 25.0 | 7.6 | 21; about 55 | 6.1 s |
| C, the same `--like-browsers` | As B | As B | 145; 652 | 651 | 28.5 | 9.0 | | 14.6 s |
| **D**, all phases | d761f2c1 | Chosen | 117; 357 | 250 | 24.1 | 7.7 | 26; about 80 | 3.7 s |

B and C ran e2003cac with two changes that A had shown to be needed, and that landed as 01b1b63a and its parent. All ran with `--focus 0 --nodes 0=12 --shards 0=9 --homes 0=6`, unless the table says otherwise, on 25 or 26 machines.
*Chosen* means that we started more machines, loaded each for ten seconds, and kept the 25 from which least was stolen. That flatters the result, and lasted about five minutes.

## Run D

It adds [one connection for each pair of nodes](one-trunk-for-each-pair.md), and [a new home that waits for its shards](losing-a-node-at-full-size.md). Times are p50 / p99 in ms, and machines' figures are cores.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 41.4 / 89.7 | 117 / 357 | 47.6 / 214 | 59.6 / 250 |  | 0.47 | 17.89 + 6.24 (18.21) | 0.70, 12.80, 7.65 | 0.7 / 6.7 | 145 gateway: waiting to write; 72.1 host: checked and lined up, through a home if any |
| node-lost | 38.4 / 88.7 | 109 / 1,820 | 48.5 / 712 | 64.1 / 363 |  | 0.46 | 17.78 + 5.64 (19.25) | 0.52, 14.00, 4.46 | 0.7 / 7.1 | 488 waiting to be submitted; 289 not sent live: reconnecting, or resuming |
| node-replaced | 41.4 / 87.7 | 95.8 / 276 | 46.1 / 156 | 59.4 / 177 |  | 0.48 | 18.70 + 6.21 (18.40) | 0.62, 14.24, 4.92 | 0.7 / 4.5 | 250 gateway: waiting to write; 55.9 relay to the host, with repairs |
| tenth-away | 44.4 / 91.7 | 94.7 / 249 | 42.9 / 158 | 54.2 / 17,357 |  | 0.44 | 16.68 + 5.80 (13.53) | 0.69, 14.75, 5.43 | 0.6 / 3.9 | 12,011 waiting to be submitted; 3,922 relay to the host, with repairs |
| tenth-return | 38.4 / 90.7 | 182 / 1,013 | 46.5 / 203 | 61.8 / 739 | 10.7 s, 15.5 s, 17.0 s | 0.46 | 17.17 + 6.00 (17.97) | 0.67, 14.06, 7.72 | 0.7 / 8.1 | 531 in the client: throttled, or not connected; 145 relay to the host, with repairs |
| after | 44.4 / 90.7 | 101 / 328 | 46.4 / 260 | 59.2 / 232 |  | 0.45 | 17.47 + 5.86 (16.38) | 0.70, 14.94, 7.17 | 0.7 / 8.9 | 312 socket, until the client has applied it; 117 not sent live: reconnecting, or resuming |

| Typical / slowest 1% | delivered | delivered locally | saved |
|---|---|---|---|
| the load tool's lag, or the document loading | 1.1 / 0.4 | 0.8 / 4.0 | 1.0 / 13.0 |
| in the client: throttled, or not connected | 1.4 / 10.3 | 0.1 / **78.4** | 0.1 / **150** |
| socket, until the gateway has read it | 0.9 / 0.9 | 1.8 / 20.5 | 2.7 / 9.2 |
| gateway to shard | 0.1 / 0.6 | 5.0 / 32.3 | 7.0 / **51.9** |
| shard to its leader | 0.0 / 0.0 | 7.0 / **60.1** | 8.3 / 32.7 |
| waiting to be submitted | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| waiting for the submission's signature | 0.9 / 0.9 | 0.0 / 0.9 | 0.0 / 2.0 |
| relay to the host, with repairs | 37.7 / **43.0** | 0.0 / 16.7 | 0.3 / 21.5 |
| host: packet queue | 6.2 / 4.5 | 0.0 / 1.0 | 0.0 / 5.7 |
| host: checked and lined up, through a home if any | 7.3 / **72.1** | 0.0 / 0.1 | 0.0 / 11.5 |
| host: waiting for a round | 8.5 / 27.8 | 5.7 / 11.9 | 4.6 / 17.6 |
| host: commit and apply | 7.9 / 33.8 | 6.0 / 24.3 | 8.1 / 24.6 |
| host: signing the head | 0.0 / 0.0 | 0.0 / 0.2 | 0.0 / 2.1 |
| host: history feed | 0.0 / 0.0 | 0.0 / 0.4 | 0.0 / 1.1 |
| host: inner link to the home |  |  | 0.0 / 7.3 |
| host: home, until sent |  |  | 0.0 / 0.4 |
| relay to the follower, with repairs | 22.7 / 0.7 | 0.0 / 22.9 | 0.2 / 22.1 |
| follower: packet queue | 1.4 / 0.6 | 0.0 / 7.8 | 0.0 / 9.6 |
| follower: waiting for a gap to fill, or a round | 1.1 / 0.1 | 0.0 / 1.1 | 0.0 / 2.6 |
| follower: commit and apply | 2.0 / 0.1 | 0.0 / 3.7 | 0.0 / 4.3 |
| checking and showing | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.1 |
| shard to gateway | 4.5 / 3.3 | 4.5 / 11.9 | 7.0 / 11.5 |
| gateway: waiting to write | 40.9 / **145** | 14.6 / 10.4 | 18.9 / 14.4 |
| socket, until the client has applied it | 2.9 / 9.6 | 2.3 / **53.4** | 3.4 / 27.7 |
| not sent live: reconnecting, or resuming | 0.0 / 0.0 | 0.0 / 2.1 | 1.0 / 7.9 |
| **in all** | 148 / 353 | 47.9 / 364 | 62.6 / 451 |

| p99 `delivered`, ms | Partners' readers | The incident | The audience | Goals |
|---|---|---|---|---|
| `peak` | 217 | 288 | 399 | 150, 150, 300 |
| `node-replaced` | 181 | 162 | 299 | 250 |
| `tenth-return` | 793 | 744 | 1,077 | 250 |
| `after` | 412 | 248 | 341 | 150, 150, 300 |

In the calmest minute of `peak`, from 40 s on, the traced p99s of each 20 s were 147-153 ms for partners, 112-145 for the incident and 73-95 for staff. `saved` had 157-172, and 182-264 in the incident. Each of those periods had a machine that lost over a quarter of its cores.
The leader changed once in `peak` and once in `after` with no fault, and the second cost waits of 5 s. The 17 s of `tenth-away` are the edits of peers whose links are down.

Against run B, the shards' loops took 2.1 cores less and the sockets' threads 1.1 more. An edit that crosses twice took 4-5 ms longer at the median, and a local one 7, where ten empty hops took 5 longer. So the shared connection saves about a core, and this pair of runs cannot say what it costs in time.

## Run B

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 41.5 / 89.0 | 103 / 471 | 42.2 / 443 | 52.2 / 299 |  | 0.49 | 18.24 + 6.72 (17.77) | 0.73, 12.53, 7.64 | 0.7 / 6.2 | 187 in the client: throttled, or not connected; 105 host: checked and lined up, through a home if any |
| node-lost | 42.5 / 91.0 | 198 / 4,447 | 47.2 / 1,605 | 64.5 / 1,222 |  | 0.47 | 17.95 + 6.29 (20.05) | 0.52, 13.16, 6.26 | 0.7 / 11.2 | 1,570 waiting to be submitted; 818 host: history feed |

| Typical / slowest 1% | delivered | delivered locally | saved |
|---|---|---|---|
| the load tool's lag, or the document loading | 0.8 / 1.3 | 0.8 / 4.2 | 1.0 / 6.6 |
| in the client: throttled, or not connected | 0.3 / **187** | 0.1 / **264** | 0.1 / **132** |
| socket, until the gateway has read it | 0.9 / 2.0 | 1.4 / 7.2 | 2.2 / 10.7 |
| gateway to shard | 0.2 / 0.2 | 3.9 / 13.7 | 5.6 / 17.7 |
| shard to its leader | 0.0 / 0.0 | 4.0 / **69.7** | 5.4 / 26.1 |
| waiting to be submitted | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.4 |
| waiting for the submission's signature | 0.5 / 0.7 | 0.0 / 0.0 | 0.0 / 2.2 |
| relay to the host, with repairs | 38.3 / 43.0 | 0.0 / 0.7 | 0.0 / 25.3 |
| host: packet queue | 4.8 / 2.4 | 0.0 / 1.0 | 0.0 / 5.9 |
| host: checked and lined up, through a home if any | 6.2 / **105** | 0.0 / 0.0 | 0.0 / 27.7 |
| host: waiting for a round | 8.0 / **63.3** | 6.1 / 36.4 | 4.9 / 24.8 |
| host: commit and apply | 6.7 / **83.3** | 6.2 / **70.2** | 8.5 / **57.8** |
| host: signing the head | 0.0 / 0.1 | 0.0 / 0.1 | 0.0 / 9.3 |
| host: history feed | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 4.9 |
| host: inner link to the home |  |  | 0.0 / 15.6 |
| host: home, until sent |  |  | 0.0 / 0.2 |
| relay to the follower, with repairs | 17.9 / 0.7 | 0.0 / 1.0 | 0.0 / 29.4 |
| follower: packet queue | 1.1 / 0.0 | 0.0 / 0.1 | 0.0 / 10.2 |
| follower: waiting for a gap to fill, or a round | 0.9 / 0.0 | 0.0 / 0.0 | 0.0 / 4.1 |
| follower: commit and apply | 1.6 / 1.4 | 0.0 / 0.7 | 0.0 / 7.0 |
| checking and showing | 0.0 / 0.1 | 0.0 / 0.0 | 0.0 / 0.7 |
| shard to gateway | 3.5 / 23.6 | 3.8 / 32.3 | 5.5 / 20.8 |
| gateway: waiting to write | 17.6 / 0.5 | 14.7 / 9.8 | 18.4 / 15.5 |
| socket, until the client has applied it | 2.0 / 14.9 | 2.0 / 26.9 | 2.8 / 18.3 |
| not sent live: reconnecting, or resuming | 0.0 / 0.0 | 0.0 / 0.0 | 0.1 / 5.0 |
| **in all** | 111 / 529 | 42.7 / 538 | 54.4 / 478 |

The groups' p99s were 232 ms for partners' readers, 519 for the incident and 424 for the audience. Nearly all of the slowest 1% waited for one node, whose host took half of its cores in two periods of ten seconds, or were throttled at its request.
The traced keystrokes' p99s for each ten seconds show it:

| Ten seconds from | Stolen from all machines; from the worst | Partners, delivered | The incident, delivered | The incident, saved | Staff, saved |
|---|---|---|---|---|---|
| 0 | 10.5; 2.0 | 205 | 169 | 230 | 93 |
| 10 | 11.1; 1.8 | 153 | 167 | 210 | 98 |
| 60 | 15.1; 2.0 | 167 | 128 | 236 | 110 |
| 70 | 16.6; 3.8 | 260 | 464 | 579 | 243 |
| 110 | 19.1; 4.0 | 461 | 785 | 1,144 | 781 |

In no period did every group meet 150 ms, and in each some machine lost at least a fifth of its cores. The incident's `saved` is the hardest: its median is 144 ms, of which the spacing of its rounds is 11 and the ways through a home and back are 14.

## Run C

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 39.0 / 90.9 | 145 / 652 | 57.5 / 612 | 87.0 / 651 |  | 0.56 | 21.52 + 6.94 (28.14) | 0.70, 13.88, 8.96 | 0.7 / 18.0 | 233 in the client: throttled, or not connected; 174 host: packet queue |
| node-lost | 41.0 / 91.9 | 249 / 6,589 | 101 / 2,624 | 113 / 3,807 |  | 0.59 | 23.59 + 6.33 (38.03) | 0.36, 15.15, 6.50 | 0.7 / 43.2 | 7,382 waiting to be submitted; 558 host: history feed |

Pages now connect, where they had stalled. That took 268 s against 26 for plain clients, the last two minutes of it at the root's node alone, and their first calls took 3-6 s on average.

## What run A showed

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 40.6 / 94.2 | 457 / 1,124 | 110 / 1,183 | 128 / 1,294 |  | 0.55 | 20.43 + 7.70 (40.93) | 0.69, 10.79, 16.74 | 0.8 / 40.6 | 670 socket, until the client has applied it; 396 in the client: throttled, or not connected |
| node-lost | 44.6 / 88.2 | 645 / 4,833 | 242 / 25,805 | 144 / 15,718 |  | 0.55 | 20.99 + 6.95 (48.59) | 0.44, 11.50, 16.25 | 0.8 / 86.6 | 688 relay to the follower, with repairs; 497 not sent live: reconnecting, or resuming |
| node-replaced | 44.6 / 93.2 | 530 / 1,179 | 108 / 9,723 | 116 / 5,883 |  | 0.57 | 21.67 + 7.70 (43.64) | 0.62, 11.99, 14.83 | 0.8 / 22.4 | 649 in the client: throttled, or not connected; 269 not sent live: reconnecting, or resuming |
| tenth-away | 45.6 / 96.2 | 390 / 1,117 | 80.1 / 766 | 107 / 16,302 |  | 0.54 | 19.97 + 7.41 (37.47) | 0.74, 11.77, 16.02 | 0.8 / 21.9 | 9,421 relay to the host, with repairs; 4,773 relay to the follower, with repairs |
| tenth-return | 44.6 / 94.2 | 380 / 929 | 90.0 / 981 | 114 / 942 | 10.4 s, 16.6 s, 21.0 s | 0.57 | 21.44 + 7.74 (46.49) | 0.56, 12.85, 12.43 | 0.8 / 43.1 | 483 in the client: throttled, or not connected; 275 socket, until the client has applied it |
| after | 44.6 / 96.2 | 274 / 909 | 84.6 / 689 | 104 / 825 |  | 0.57 | 21.43 + 7.95 (39.16) | 0.63, 14.06, 11.15 | 0.8 / 21.9 | 498 in the client: throttled, or not connected; 129 shard to gateway |

| Seen | Since |
|---|---|
| One slow shard made all 1,000 peers gather, and send single copies. | [Each peer is asked for its own shards](credit-and-pressure.md#a-split-domain-asks-each-peer-only-for-its-own-shards). |
| The first three nodes kept most hosted copies. | [Each kind of seat is spread](twelve-small-nodes.md#each-kind-of-seat-is-spread-by-itself). |
| Four seconds after the kill, a home was handed to the most robbed node. | No leader moves just after a loss, or to such a node. |
| A follower stopped a conversation for 4 s, because a key came late. | Only the time for which a key is asked for counts. |

Twelve homes in place of six were meant to cool their leaders. On those hosts we could see no gain, and they cost about a core.

## The whole backfill

0e7cb40d on 16 machines, with `--focus 0,1,151,152,153,154,155,156,157,158,159`. The host had three nodes of four cores and one shard. The live typists' domains and one of the 150 that return were real.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 81.1 / 93.1 | 96.1 / 118 | 96.2 / 123 | 98.2 / 127 |  | 6.08 | 5.12 + 1.13 (0.58) | 0.37, 1.93, 1.45 | 0.6 / 3.8 | 45.8 relay to the host, with repairs; 41.8 relay to the follower, with repairs |
| outage | 81.1 / 93.1 | 99.0 / 78,356 | 99.7 / 134,349 | 3,976 / 235,274 |  | 6.53 | 5.20 + 1.40 (0.51) | 0.48, 2.35, 2.62 | 0.6 / 4.0 | 136,818 relay to the host, with repairs; 14,924 waiting to be submitted |
| backfill | 81.1 / 93.1 | 101 / 186 | 102 / 197 | 108 / 209 | 328.5 s, 445.5 s, 454.1 s | 5.94 | 4.51 + 1.39 (0.98) | 0.45, 2.41, 3.69 | 0.6 / 2.1 | 61.3 relay to the follower, with repairs; 45.0 relay to the host, with repairs |
| after | 81.1 / 93.1 | 98.7 / 150 | 97.9 / 165 | 100 / 154 |  | 5.77 | 4.09 + 1.46 (2.15) | 0.49, 2.01, 4.19 | 0.6 / 1.6 | 58.3 relay to the follower, with repairs; 44.8 relay to the host, with repairs |

| | This run | The last whole run, of an earlier release | Goal |
|---|---|---|---|
| Live typists, p99 | 186 ms | 364 | 150 |
| Returning typists; their readers | 146; 159 ms | 3.6 s | 1 s |
| An open, until current: the longest of 30 | 1.5 s | 5.3 s | 1 s |
| Caught up | **454 s** | 246 | 150 |
| Through the relay | 8.0 GB | 14.5 | |

**The catch-up is slower than it was, and the rig may be why.** The host's leader used 0.55 of a core. The stand-ins took 29, and at the one look that we took their collectors were the busiest threads on seven machines of eight:
the load tool sizes their heaps by domains and keystrokes, and not by the copies that they keep. Give them larger heaps before reading anything into this figure. The host's leader also handed over once, when its machine was robbed.

## What stands in the way

- **Steal.** One node in twelve at half speed for a tenth of the time is over 1% of every group's keystrokes. A home's or a crowd's leader uses 50-65% of a core, so it is then full, and the verdict "slow" takes longer than such a spell lasts.
- **Gathering overshoots.** It is the largest part of the slowest 1% in every run: a queue of 100-150 ms makes typists wait 200-700. A gentler rule was not tried, since the present one also holds a surge.
- **Processor time** is 24 cores against a goal of 18. Sockets' threads take 10.
- **The incident's `saved`** has a median of 142 ms before any tail.

These runs and the one of [six settings](one-scheduler.md#by-turns-at-full-size) cost 245 core-hours. `federation.json` has not run since the baseline.
