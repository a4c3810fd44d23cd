# Both targets and the backfill, after the first fixes

## The questions

1. In the giant, what does each part of an incident's `saved` take, and what do the nodes' threads do at full size? Flight recordings of a scaled copy may mislead, since each node there has a third of the sockets.
2. What do a gentler gathering rule, prepared hand-overs and cheaper sockets change in the giant, plain and with pages?
3. Do a home for each node, threads' priorities or shorter waits shorten the tail? Six settings take turns in one run, so that all meet the same hosts.
4. Does the whole `federation.json` hold 150 ms and 3 ms of CPU, and what do those who never left meet while 150 domains return?
5. With heaps of the right size in the stand-ins, what bounds the whole backfill?

One machine has under a fifth of the cores that any of these keeps busy.

## The answers

| Run | 150 ms | Otherwise |
|---|---|---|
| The giant, [G](#giant-g-the-peak-within-its-goals) | **Met in `peak`, once:** partners 146, the incident 117, `saved` 148, the audience 200 of its 300 | Missed in `after` and around faults. 25 cores against a goal of 18. |
| The giant, [H](#giant-h-the-last-build-on-robbed-hosts), a later build on worse hosts | **Missed:** 1.0-1.5 s | Three robbed nodes at once, of which only one gave its work away |
| The giant [with pages](#the-giant-with-pages) | **Missed:** 284-382, from 652 | 30 cores |
| [The backfill](#the-whole-backfill) | **Missed:** 356, in its first seconds | Caught up in 92 s, within its 150 |
| [The federation](#the-whole-federation) | **Missed:** 1,391 | **Failed** both deadlines for catching up. 4.7 ms a keystroke. |

Every run kept every promise and converged. Each figure is from one run. We always started a fifth to a third more machines than we needed, loaded each for some seconds, and kept those from which least was stolen, which flatters the results.
Workers ran beside their nodes. In the tables, times are p50 / p99 in ms, CPU is ms a keystroke, and machines' figures are cores.

## Giant E: where the tail was

c6a4247b with `--shards 0=9 --homes 0=6`, and flight recordings on three nodes, which slowed those. Ten empty hops took 16 ms, and about 35 at p99.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 40.2 / 88.4 | 97.7 / 282 | 44.3 / 154 | 56.6 / 181 |  | 0.47 | 18.01 + 6.24 (17.22) | 0.68, 13.26, 4.91 | 0.7 / 4.7 | 156 gateway: waiting to write; 44.6 relay to the host, with repairs |
| node-lost | 41.2 / 90.4 | 124 / 2,109 | 51.8 / 841 | 73.2 / 816 |  | 0.48 | 18.33 + 5.96 (21.84) | 0.59, 13.35, 5.99 | 0.7 / 8.6 | 836 waiting to be submitted; 742 host: packet queue |
| node-replaced | 45.2 / 88.4 | 98.6 / 256 | 47.7 / 191 | 63.5 / 216 |  | 0.49 | 18.77 + 6.54 (20.15) | 0.67, 13.83, 6.30 | 0.7 / 5.4 | 164 gateway: waiting to write; 48.6 relay to the host, with repairs |
| tenth-away | 42.2 / 89.4 | 89.8 / 396 | 44.2 / 175 | 61.2 / 17,541 |  | 0.45 | 17.25 + 5.87 (16.51) | 0.71, 14.29, 6.23 | 0.7 / 6.5 | 9,811 relay to the host, with repairs; 5,622 waiting to be submitted |
| tenth-return | 42.2 / 90.4 | 136 / 767 | 56.5 / 312 | 90.7 / 507 | 8.6 s, 10.6 s, 11.6 s | 0.49 | 19.12 + 6.22 (27.96) | 0.49, 15.26, 5.70 | 0.7 / 11.1 | 201 host: packet queue; 97.6 follower: packet queue |
| after | 40.2 / 89.4 | 115 / 2,744 | 52.0 / 483 | 74.6 / 483 |  | 0.48 | 18.34 + 5.98 (22.82) | 0.63, 14.30, 7.75 | 0.7 / 18.6 | 326 socket, until the client has applied it; 87.5 in the client: throttled, or not connected |

The groups' p99s in `peak` were 181 ms for partners' readers, 154 for the incident and 318 for the audience. The traces gave two causes. One was sockets' threads on a node that lost 25-40% of its cores for some seconds.
The other was ours: the busiest home's loop was 70% busy, and its queue of packets was 30-47 ms of the slowest edits that crossed twice. Its profile was flat, and 8% of it was the tracing.

## Giant F: six settings by turns

5cd9cd86 with twelve homes, and a peak of 360 s in turns of 10 s. These machines had older processors: the same load took 30 cores, and threads waited for 33 more. Times are p50 / p90 / p99 of traced edits.

| Setting | Crosses twice | The incident's `saved` | Local | Busy cores of the nodes' machines |
|---|---|---|---|---|
| As shipped | 133 / 159 / 226 | 156 / 204 / 392 | 57 / 82 / 177 | 57.7 |
| Sockets' threads at nice 4 | 132 / 163 / 261 | 151 / 186 / 329 | 58 / 89 / 191 | 58.4 |
| Kernel slices of 0.2 ms for light threads, and 0.7 for loops | 134 / 167 / 244 | 161 / 229 / 350 | 59 / 86 / 156 | 58.9 |
| No gap between turns, rounds of 4 ms, a crowd's of 8 | 134 / 172 / 274 | 169 / 374 / 762 | 62 / 103 / 214 | 57.3 |
| Local waits of 40, 30 and 10 ms for writes, rounds and tunnels | 135 / 166 / 250 | 166 / 243 / 437 | 80 / 114 / 192 | 57.7 |
| All of those, with turns of 0.5 ms | 133 / 170 / 258 | 157 / 256 / 453 | 82 / 121 / 215 | 59.6 |

**None was kept.** We had expected priorities to help, and longer local waits to save CPU. Shorter rounds filled the incident's loop. The run showed three faults that no setting could have mended:

| Seen | Since |
|---|---|
| The incident's leader shared its thread with a home's, at 82%. The first three nodes hold every shard while a domain splits, and had dealt them among seven loops. | Each shard has a loop of its own. |
| Each hosted leader checked every submission's signature on its loop: 2,000 a second for the incident. | The home checks it once, on a spare core. |
| One of a home's two threads for packets had no work, since all busy senders had even numbers. | Senders are dealt at their first packet. |

None of the three was timed by itself.

## Giant G: the peak within its goals

5338e26d, which has a loop for each shard, [gathering in proportion](gathering-in-proportion.md), a heap that grows without stalls and a shorter wait for audiences. Six nodes had [the usual compiler](the-large-domains-cpu.md), as a trial.
It ran with `--shards 0=8 --homes 0=12`, so that each node has two hosted copies and leads one home. No loop was then over 47% busy. Ten empty hops were not timed. The clocks agreed within 1.4 ms.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 41.2 / 90.4 | 101 / 185 | 42.6 / 132 | 53.6 / 148 |  | 0.50 | 18.32 + 7.00 (16.96) | 0.87, 9.92, 6.02 | 0.6 / 4.2 | 39.6 relay to the host, with repairs; 32.1 relay to the follower, with repairs |
| node-lost | 41.2 / 90.4 | 96.2 / 923 | 48.2 / 1,417 | 69.8 / 796 |  | 0.52 | 19.79 + 6.74 (27.18) | 0.62, 12.15, 7.20 | 0.7 / 12.8 | 2,887 not sent live: reconnecting, or resuming; 531 socket, until the client has applied it |
| node-replaced | 39.2 / 87.4 | 108 / 216 | 45.6 / 447 | 63.0 / 322 |  | 0.53 | 19.85 + 7.28 (25.49) | 0.72, 12.91, 5.59 | 0.6 / 4.5 | 74.0 gateway: waiting to write; 71.9 socket, until the client has applied it |
| tenth-away | 41.2 / 89.4 | 103 / 349 | 42.9 / 219 | 52.2 / 17,695 |  | 0.48 | 17.95 + 6.51 (17.39) | 0.78, 13.48, 4.37 | 0.6 / 5.3 | 8,307 relay to the host, with repairs; 4,800 relay to the follower, with repairs |
| tenth-return | 41.2 / 90.4 | 126 / 275 | 52.2 / 185 | 70.2 / 233 | 8.8 s, 12.6 s, 13.6 s | 0.52 | 19.18 + 7.18 (29.35) | 0.73, 13.00, 7.03 | 0.7 / 9.0 | 48.6 shard to gateway; 37.0 relay to the host, with repairs |
| after | 41.2 / 90.4 | 118 / 479 | 52.2 / 536 | 73.4 / 413 |  | 0.52 | 19.90 + 6.73 (27.78) | 0.69, 14.06, 6.05 | 0.7 / 27.9 | 1,705 socket, until the client has applied it; 70.7 checking and showing |

| p99 `delivered`, ms | Partners' readers | The incident | The audience | `saved` | Goals |
|---|---|---|---|---|---|
| `peak` | 146 | 117 | 200 | 148 | 150; the audience 300 |
| `node-replaced` | 190 | 129 | 238 | **322** | 250 |
| `tenth-return` | **296** | 224 | 281 | 233 | 250 |
| `after` | **413** | **1,153** | **420** | **413** | As in `peak` |

| Typical / slowest 1% | delivered | delivered locally | saved |
|---|---|---|---|
| the load tool's lag, or the document loading | 0.7 / 0.9 | 0.7 / 1.1 | 0.9 / 1.8 |
| in the client: throttled, or not connected | 0.1 / 0.1 | 0.1 / 0.1 | 0.1 / 0.2 |
| socket, until the gateway has read it | 0.7 / 0.7 | 1.1 / 4.0 | 1.4 / 3.9 |
| gateway to shard | 0.2 / 0.3 | 4.4 / 14.8 | 6.1 / 5.4 |
| shard to its leader | 0.0 / 0.0 | 5.7 / 7.5 | 7.9 / 4.2 |
| waiting to be submitted | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| waiting for the submission's signature | 0.2 / 0.4 | 0.0 / 0.9 | 0.0 / 0.9 |
| relay to the host, with repairs | 43.1 / **39.6** | 0.0 / **17.6** | 0.0 / **33.4** |
| host: packet queue | 2.2 / 2.3 | 0.0 / 0.5 | 0.0 / 2.7 |
| host: checked and lined up, through a home if any | 4.0 / **16.0** | 0.0 / 0.0 | 0.0 / 5.3 |
| host: waiting for a round | 11.1 / **24.3** | 5.3 / 4.0 | 4.4 / 8.8 |
| host: commit and apply | 4.3 / 7.7 | 4.7 / 6.3 | 6.8 / 10.0 |
| host: signing the head | 0.0 / 0.1 | 0.0 / 0.2 | 0.0 / 0.9 |
| host: history feed | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.3 |
| host: inner link to the home |  |  | 0.0 / 4.9 |
| host: home, until sent |  |  | 0.0 / 0.2 |
| relay to the follower, with repairs | 0.6 / **32.1** | 0.0 / **58.0** | 0.0 / **44.1** |
| follower: packet queue | 0.0 / 2.3 | 0.0 / 2.5 | 0.0 / 2.6 |
| follower: waiting for a gap to fill, or a round | 0.0 / 1.8 | 0.0 / 3.8 | 0.0 / 2.9 |
| follower: commit and apply | 0.1 / 4.9 | 0.0 / 6.4 | 0.0 / 5.3 |
| checking and showing | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.2 |
| shard to gateway | 4.3 / 12.8 | 3.9 / 12.5 | 6.1 / 7.8 |
| gateway: waiting to write | 0.1 / 1.0 | 15.1 / 7.0 | 19.4 / 6.8 |
| socket, until the client has applied it | 1.6 / 5.3 | 1.8 / 3.6 | 2.2 / 4.4 |
| not sent live: reconnecting, or resuming |  |  | 0.0 / 12.7 |
| **in all** | 73.4 / 153 | 42.7 / 151 | 55.1 / 170 |

Taken by themselves, the traced edits of the incident's editors on other domains were `saved` in 126 ms, and **205** at p99. One node was judged slow through all of `peak`, so eleven had the clients.
In `after` another was, and moving its 12,500 clients within four seconds cost more than the steal had. After the kill the longest `saved` was 4.9 s, and a planned hand-over of four leaderships cost 0.95 s.

## Giant H: the last build, on robbed hosts

895d129c, placed as G. It adds the home's check of signatures, huge pages, [gentler leaving of a slow node](handing-over-warm.md) and groups. The nodes' machines lost twice as much as in G, and one of the relay's three lost half of its cores throughout.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 40.6 / 90.3 | 136 / 1,257 | 54.6 / 2,117 | 86.1 / 952 |  | 0.51 | 19.08 + 6.96 (29.20) | 0.77, 11.41, 11.57 | 0.7 / 53.3 | 1,854 socket, until the client has applied it; 1,350 shard to gateway |
| node-lost | 45.6 / 86.3 | 154 / 6,011 | 82.1 / 6,124 | 112 / 4,255 |  | 0.52 | 19.75 + 6.72 (38.52) | 0.54, 13.55, 10.04 | 0.8 / 207 | 3,241 not sent live: reconnecting, or resuming; 2,066 socket, until the client has applied it |
| node-replaced | 39.6 / 89.3 | 153 / 590 | 76.8 / 1,425 | 114 / 1,082 |  | 0.55 | 20.88 + 7.36 (40.18) | 0.67, 13.90, 10.17 | 0.8 / 41.6 | 922 socket, until the client has applied it; 197 not sent live: reconnecting, or resuming |
| tenth-away | 45.6 / 87.3 | 138 / 9,492 | 62.4 / 3,031 | 105 / 16,753 |  | 0.52 | 20.06 + 6.66 (34.66) | 0.64, 15.25, 7.17 | 0.7 / 35.4 | 4,046 relay to the follower, with repairs; 1,778 relay to the host, with repairs |
| tenth-return | 40.6 / 90.3 | 165 / 901 | 73.5 / 948 | 108 / 980 | 17.6 s, 27.6 s, 31.6 s | 0.55 | 21.08 + 7.31 (42.66) | 0.56, 14.41, 10.24 | 0.8 / 98.0 | 1,209 socket, until the client has applied it; 85.8 relay to the host, with repairs |
| after | 41.6 / 90.3 | 120 / 427 | 53.8 / 382 | 77.0 / 437 |  | 0.50 | 18.89 + 6.68 (28.21) | 0.75, 14.99, 9.18 | 0.7 / 27.9 | 144 socket, until the client has applied it; 71.1 relay to the host, with repairs |

**This run cannot say whether the build is worse than G's.** It does show that our answer to slow nodes is too narrow. Nodes 4, 10 and 11 each lost 30-55% for minutes. In `peak` only node 4 was judged slow.
Node 11, where the slowest 1% waited, kept its work until afterwards. The goal of 250 ms with one node at half speed is therefore not shown. The longest `saved` after the kill was 14.6 s.

## The giant with pages

895d129c `--like-browsers --phases 2`, placed as G, with two workers beside each node.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 39.1 / 88.2 | 133 / 364 | 58.2 / 246 | 75.3 / 304 |  | 0.58 | 22.08 + 7.65 (33.88) | 0.67, 15.08, 4.59 | 0.7 / 8.3 | 68.7 relay to the host, with repairs; 68.7 host: commit and apply |
| node-lost | 38.1 / 88.2 | 210 / 3,210 | 218 / 4,541 | 145 / 4,659 |  | 0.63 | 25.65 + 6.75 (57.30) | 0.28, 14.41, 7.24 | 0.8 / 60.3 | 3,928 not sent live: reconnecting, or resuming; 68.2 relay to the host, with repairs |

The groups had 284 ms for partners' readers, 331 for the incident and 382 for the audience. Connecting took 165 s, from 268. It is now spread over all nodes, and is two million calls.
A first try was given up: three nodes' machines lost 38-69%, and the workers ran out of local ports, so widen `net.ipv4.ip_local_port_range` on their machines.
In its profiles of two nodes, HTTP calls took 0.47 of a core on each, presence 0.14, inboxes 0.13 and the collector 0.4-0.6, against about 0.05 with plain clients.

## The whole backfill

d0068f74 on 19 machines, with `--focus 0,1,151,152,153,154,155,156,157,158,159`. [What bounds a backfill](what-bounds-a-backfill.md) has the causes.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 84.7 / 92.7 | 116 / 218 | 118 / 242 | 108 / 222 |  | 7.31 | 5.34 + 1.96 (4.85) | 0.63, 2.36, 8.81 | 0.5 / 1.4 | 71.0 relay to the follower, with repairs; 47.6 relay to the host, with repairs |
| backfill | 84.7 / 92.7 | 105 / 373 | 108 / 376 | 106 / 2,152 | 77.0 s, 83.4 s, 91.7 s | 6.89 | 5.34 + 1.41 (0.53) | 0.44, 2.63, 2.80 | 0.5 / 1.9 | 166 host: packet queue; 83.9 host: waiting for a round |
| after | 84.7 / 92.7 | 104 / 145 | 106 / 146 | 104 / 140 |  | 6.70 | 5.31 + 1.45 (0.89) | 0.53, 2.39, 3.56 | 0.6 / 5.7 | 66.6 relay to the host, with repairs; 40.4 relay to the follower, with repairs |

It caught up in 92 s, where it had taken 454. Live typists had a p99 of 356 ms over the phase, nearly all from its first seconds, and returning ones 3.0 s. An open was current within 1.1 s.

## The whole federation

52c184fd, unchanged and unsplit, on 122 machines with 860 cores. Domains 0-4 and 20 had a machine for each node, pinned to four cores. The other 582 nodes shared 84 machines of eight with their workers, and were each told that they had one core.
Domain 0 split once by itself. **The run failed: it missed both deadlines for catching up,** and 150 ms by far. Its p99 is worse than [the baseline's](full-size-baseline.md#the-federations-peak) 840 ms, though its median is 25 ms better.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 82.7 / 92.7 | 137 / 1,391 | 133 / 1,042 | 129 / 847 |  | 4.72 | 193.49 + 42.30 (122.12) | 8.33, 72.84, 78.19 | 0.6 / 7.4 | 5,909 host: history feed; 848 host: packet queue |
| node-lost | 83.7 / 92.7 | 134 / 1,463 | 131 / 1,832 | 128 / 1,571 |  | 4.64 | 190.31 + 40.81 (113.50) | 8.33, 78.16, 63.42 | 0.6 / 5.1 | 1,055 not sent live: reconnecting, or resuming; 427 shard to its leader |
| node-replaced | 82.7 / 92.7 | 131 / 11,018 | 128 / 9,738 | 126 / 6,630 |  | 4.62 | 189.87 + 40.37 (106.25) | 7.81, 78.75, 56.33 | 0.6 / 5.8 | 10,068 host: history feed; 2,429 follower: packet queue |
| one-away | 83.7 / 92.7 | 135 / 24,965 | 131 / 14,449 | 128 / 7,905 |  | 4.69 | 194.08 + 41.04 (114.86) | 8.03, 78.75, 61.90 | 0.6 / 5.8 | 14,960 waiting to be submitted; 13,132 host: history feed |
| one-returns | 82.7 / 92.7 | 140 / 7,639 | 135 / 5,087 | 131 / 2,140 | the deadline, the deadline, the deadline | 5.09 | 211.19 + 43.31 (171.47) | 6.93, 82.14, 59.56 | 0.6 / 7.3 | 12,845 host: history feed; 2,184 not sent live: reconnecting, or resuming |
| many-away | 82.7 / 93.7 | 148 / 68,076 | 168 / 70,697 | 23,962 / 71,598 |  | 3.92 | 166.03 + 30.44 (67.23) | 5.47, 64.69, 63.89 | 0.4 / 6.0 | 46,686 waiting to be submitted; 17,053 host: history feed |
| many-return | 82.7 / 92.7 | 142 / 28,037 | 136 / 10,844 | 130 / 4,790 | the deadline, the deadline, the deadline | 4.86 | 200.43 + 41.75 (129.66) | 7.22, 85.97, 50.35 | 0.6 / 5.6 | 26,456 host: history feed; 15,585 waiting to be submitted |
| after | 82.7 / 92.7 | 138 / 49,684 | 131 / 27,771 | 125 / 717 |  | 4.60 | 189.71 + 39.79 (86.71) | 7.98, 83.58, 44.61 | 0.6 / 3.6 | 38,742 host: history feed; 12,682 waiting to be submitted |

| Typical / slowest 1% | delivered | delivered locally | saved |
|---|---|---|---|
| the load tool's lag, or the document loading | 0.8 / 1.7 | 0.8 / 1.5 | 0.8 / 3.1 |
| in the client: throttled, or not connected | 0.1 / 47.7 | 0.1 / 129 | 0.1 / **217** |
| until sent again: reconnecting, or deferred |  |  | 0.0 / 26.5 |
| socket, until the gateway has read it | 2.1 / 2.3 | 1.8 / 15.7 | 1.7 / 59.6 |
| gateway to shard | 0.1 / 0.8 | 0.1 / 3.0 | 0.1 / 5.1 |
| shard to its leader | 3.8 / 33.9 | 3.4 / 30.6 | 2.7 / 143 |
| waiting to be submitted | 0.0 / 1.7 | 0.0 / 19.6 | 0.0 / 7.8 |
| waiting for the submission's signature | 1.3 / 1.6 | 1.0 / 32.5 | 0.8 / 81.8 |
| relay to the host, with repairs | 44.5 / 65.8 | 45.1 / 93.8 | 45.9 / 105 |
| host: packet queue | 1.9 / 848 | 1.5 / **414** | 1.1 / **479** |
| host: checked and lined up, through a home if any | 0.1 / 0.0 | 0.1 / 0.1 | 0.2 / 0.1 |
| host: waiting for a round | 8.7 / 74.3 | 7.4 / 44.4 | 6.2 / 44.8 |
| host: commit and apply | 5.0 / 37.9 | 5.5 / 37.4 | 5.9 / 44.6 |
| host: signing the head | 0.6 / 58.7 | 0.6 / 32.5 | 0.6 / 30.8 |
| host: history feed | 0.4 / **5,909** | 0.4 / 39.9 | 0.2 / 25.7 |
| host: inner link to the home | 0.0 / 0.0 | 0.1 / 0.0 | 0.1 / 0.0 |
| host: home, until sent | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| relay to the follower, with repairs | 48.2 / 117 | 47.1 / 102 | 46.3 / 106 |
| follower: packet queue | 1.5 / 659 | 1.1 / 83.4 | 1.0 / 53.8 |
| follower: waiting for a gap to fill, or a round | 6.1 / 86.4 | 6.0 / 34.2 | 5.9 / 52.3 |
| follower: commit and apply | 6.5 / 45.2 | 6.2 / 37.9 | 5.8 / 56.9 |
| checking and showing | 1.2 / 264 | 0.7 / 1.2 | 0.1 / 0.2 |
| shard to gateway | 0.2 / 0.2 | 0.2 / 1.6 | 0.2 / 0.3 |
| gateway: waiting to write | 1.1 / 4.7 | 0.9 / 27.7 | 0.9 / 53.7 |
| socket, until the client has applied it | 3.1 / 21.2 | 2.8 / 45.0 | 2.8 / 40.4 |
| not sent live: reconnecting, or resuming | 0.0 / 392 | 0.0 / 94.7 | 0.0 / 1.7 |
| **in all** | 137 / 8,673 | 133 / 1,321 | 129 / 1,639 |

In `peak` the writers' groups had p99s of 360-930 ms and the incident's 1.9-2.1 s. While 150 domains returned, those who never left had 36 s. The hosts stole 10% on average, and over a quarter from ten machines. A sixth of the traces, by the worst machine of the domains that they passed:

| Stolen from that machine in those 5 s | Share of the writers' samples | Writers: p50, p90, p99 | The incident |
|---|---|---|---|
| Under 5% | 0.4% | 111, 135, 138 | 94, 143, 164 |
| 5-15% | 13% | 115, 144, 239 | 131, 156, 198 |
| 15-30% | 32% | 127, 176, 434 | 140, 179, 555 |
| Over 30% | 54% | 131, 215, 2,814 | 145, 212, 8,818 |

So a hundred of these machines are never calm together, and cannot confirm 150 ms. **But the worst of it is ours.** A member of the incident that fell behind for some seconds stayed 20-60 s behind for a minute or more, waiting in its host's feed.
And after 600 s some hosts had still not sent conversations that were being typed in. [History that stays behind](history-that-stays-behind.md) has four causes, and the fixes that came after this run.

The inventory had a fault of its own: node 0 leads at first, and we put seven of those on one machine and seven followers on the next. Rotate them next time.
A keystroke cost 4.7 ms of CPU against the baseline's 4.3, on processors that may differ, and the goal is 3. Of 236 cores, loops took 172, disks' threads 15, collectors 13 and compilers 10.

## What it cost

About 800 core-hours in all. The federation took 505, where 360 were planned, because `many-return` ran to its deadline and the machines stood through settling and checking. Merging its results needs about 10 GB.
