# The last full-size runs of 0.6.0

**The questions,** none of which one machine can answer:

1. Does the giant hold 150 ms in `peak` and in `after`, now that slow nodes are judged and left differently? How long is the wait when a node is lost?
2. Do the backfill's first seconds still delay live typists?
3. Do full one-core leaders of the federation now catch up by their deadlines?

There were 193 core-hours for all three, and the whole federation costs 360 to 505. So the third can be asked only of a part of it.

## The answers

1. **No.** In two runs partners' readers had 163 and 205 ms in `peak`, and 267 and 1,164 in `after`. The longest wait after the kill was 4.1 and 6.2 s.
2. **Less, and opens pay for it.** Live typists had 205 ms, from 356. An open took 4.6 s, from 1.1.
3. **Yes, in that part:** in 11 and 68 s, against deadlines of 60 and 600. Its leaders were less full than those that had failed, so this does not show that the whole would.

Each is one run, on virtual machines of eight cores that were chosen from a larger number for little steal. That flatters them. Every finished run kept every promise.
Times are milliseconds, as p50 / p99, and machines' figures are cores. The columns are those of [the third series](full-size-third-series.md), and the giant was placed as there.

## The giant

We added two phases to the end of `giant-federation.json`: the first node runs at half speed for 10 s, and then for 30 more.

| The p99 of partners' readers; the incident; `saved`; the audience | I: da6be881 | J: f3f11f08 | Goal |
|---|---|---|---|
| `peak` | **163; 222; 175**; 270 | **205; 172; 195**; 276 | 150, and 300 for the audience |
| `node-replaced` | 246; **321; 264**; 280 | **726; 378; 1,126; 462** | 250 |
| `tenth-return` | **274; 320; 332; 353** | **1,190; 1,384; 1,174; 1,133** | 250 |
| `after` | **267; 217; 315; 346** | **1,164; 1,302; 1,185; 1,522** | As in `peak` |
| From 10 s after one node is at half speed | **462; 340; 590; 333** | **778; 977; 1,178; 881** | 250 |
| The longest `saved` in `node-lost`, s | **4.1** | **6.2** | 2 |
| The nodes' cores in `peak` | **25.9** | **24.5** | 18 |
| The largest node, GiB | 5.5 | **6.2** | 6 |
| Stolen from the nodes' machines: in `peak`, in `after` | 8%, 11% | 7%, 16% | |

### I

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 44.5 / 91.9 | 112 / 252 | 46.7 / 152 | 58.2 / 175 |  | 0.51 | 18.56 + 7.36 (22.35) | 0.84, 11.38, 7.48 | 0.7 / 5.7 | 68.7 in the client: throttled, or not connected; 56.0 host: checked and lined up, through a home if any |
| node-lost | 44.5 / 90.9 | 139 / 413 | 67.4 / 1,219 | 92.1 / 451 |  | 0.51 | 19.45 + 6.80 (32.08) | 0.59, 13.78, 6.58 | 0.7 / 11.9 | 1,987 not sent live: reconnecting, or resuming; 93.9 host: history feed |
| node-replaced | 43.5 / 91.9 | 117 / 292 | 48.1 / 202 | 64.8 / 264 |  | 0.51 | 19.36 + 7.03 (28.45) | 0.71, 13.93, 6.92 | 0.7 / 7.0 | 149 relay to the host, with repairs; 62.7 in the client: throttled, or not connected |
| tenth-away | 43.5 / 90.9 | 117 / 505 | 53.0 / 233 | 68.8 / 16,036 |  | 0.51 | 19.59 + 6.40 (27.38) | 0.66, 14.30, 5.68 | 0.7 / 6.4 | 2,443 relay to the host, with repairs; 2,300 relay to the follower, with repairs |
| tenth-return | 44.5 / 91.9 | 118 / 330 | 61.3 / 282 | 84.4 / 332 | 11.3 s, 17.4 s, 21.7 s | 0.49 | 18.86 + 6.47 (32.93) | 0.70, 14.08, 8.17 | 0.8 / 15.1 | 99.7 in the client: throttled, or not connected; 61.4 shard to gateway |
| after | 45.5 / 85.9 | 120 / 317 | 56.0 / 349 | 91.8 / 315 |  | 0.48 | 17.60 + 6.95 (27.14) | 0.78, 12.88, 10.97 | 0.7 / 14.1 | 209 gateway: waiting to write; 76.8 shard to gateway |
| slowed | 44.5 / 90.9 | 126 / 305 | 52.8 / 323 | 90.6 / 420 |  | 0.46 | 16.84 + 6.69 (29.00) | 0.87, 13.80, 8.03 | 0.7 / 8.6 | 289 relay to the host, with repairs; 151 in the client: throttled, or not connected |
| still-slow | 45.5 / 89.9 | 97.8 / 352 | 46.6 / 463 | 65.9 / 590 |  | 0.46 | 16.97 + 6.25 (28.51) | 0.70, 15.03, 5.83 | 0.7 / 7.1 | 127 in the client: throttled, or not connected; 83.2 relay to the host, with repairs |

In `peak`:

| Typical / slowest 1% | delivered | delivered locally | saved |
|---|---|---|---|
| the load tool's lag, or the document loading | 0.8 / 0.9 | 0.8 / 1.0 | 1.0 / 2.5 |
| in the client: throttled, or not connected | 0.1 / **68.7** | 0.1 / 0.2 | 0.1 / 6.4 |
| socket, until the gateway has read it | 0.8 / 0.7 | 1.4 / 1.9 | 1.9 / 3.8 |
| gateway to shard | 0.2 / 0.0 | 4.6 / 9.7 | 7.0 / 3.5 |
| shard to its leader | 0.0 / 0.0 | 6.5 / **31.1** | 8.2 / 5.2 |
| waiting to be submitted | 0.0 / 1.5 | 0.0 / 0.0 | 0.0 / 1.3 |
| waiting for the submission's signature | 0.3 / 0.2 | 0.0 / 0.3 | 0.0 / 0.8 |
| relay to the host, with repairs | 45.9 / **44.4** | 0.0 / 12.3 | 0.0 / **40.7** |
| host: packet queue | 2.8 / 2.3 | 0.0 / 2.9 | 0.0 / 7.6 |
| host: checked and lined up, through a home if any | 5.2 / **56.0** | 0.0 / 0.0 | 0.0 / 9.9 |
| host: waiting for a round | 10.8 / **34.6** | 5.0 / **26.0** | 4.3 / 9.5 |
| host: commit and apply | 7.1 / 23.4 | 5.9 / 19.1 | 7.8 / 12.6 |
| host: signing the head | 0.0 / 0.0 | 0.0 / 0.2 | 0.0 / 2.6 |
| host: history feed | 0.0 / 0.3 | 0.0 / 0.0 | 0.0 / 0.7 |
| host: inner link to the home |  |  | 0.0 / 6.0 |
| host: home, until sent |  |  | 0.0 / 0.5 |
| relay to the follower, with repairs | 1.1 / 2.6 | 0.0 / **32.5** | 0.0 / **60.4** |
| follower: packet queue | 0.1 / 3.1 | 0.0 / 3.2 | 0.0 / 5.9 |
| follower: waiting for a gap to fill, or a round | 0.1 / 1.6 | 0.0 / 1.8 | 0.0 / 3.6 |
| follower: commit and apply | 0.2 / 1.1 | 0.0 / 3.7 | 0.0 / 6.0 |
| checking and showing | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.2 |
| shard to gateway | 4.9 / 20.0 | 4.9 / 17.5 | 7.1 / 7.3 |
| gateway: waiting to write | 0.2 / 0.7 | 15.1 / 10.5 | 19.8 / 3.8 |
| socket, until the client has applied it | 1.9 / 7.6 | 2.0 / 9.5 | 2.7 / 6.7 |
| not sent live: reconnecting, or resuming |  | 0.0 / 10.8 | 0.0 / 10.2 |
| **in all** | 82.5 / 270 | 46.2 / 194 | 59.9 / 218 |

The node that led the incident lost a third of its time for 20 s, which is the incident's tail. The stall of 4-6 s when a node is replaced is gone.
[One worker made all the reconnections](the-seconds-after-a-loss.md) after the kill. The node at half speed [was never called slow](several-robbed-nodes.md#at-full-size-missed), which c8dfb39c then addressed.

### J

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 43.3 / 90.6 | 102 / 242 | 43.9 / 186 | 54.8 / 195 |  | 0.48 | 17.60 + 6.86 (20.13) | 0.81, 11.91, 6.40 | 0.6 / 7.0 | 121 socket, until the client has applied it; 52.1 relay to the host, with repairs |
| node-lost | 45.3 / 89.6 | 129 / 711 | 55.5 / 1,068 | 77.5 / 1,165 |  | 0.51 | 19.03 + 7.05 (31.60) | 0.59, 13.47, 7.17 | 0.7 / 31.9 | 268 socket, until the client has applied it; 204 shard to gateway |
| node-replaced | 43.3 / 90.6 | 118 / 453 | 61.6 / 1,278 | 95.5 / 1,126 |  | 0.54 | 20.41 + 7.07 (36.48) | 0.60, 14.00, 8.34 | 0.7 / 20.6 | 225 socket, until the client has applied it; 217 shard to gateway |
| tenth-away | 43.3 / 93.6 | 114 / 484 | 62.3 / 463 | 96.9 / 16,507 |  | 0.53 | 20.25 + 6.68 (38.21) | 0.68, 13.15, 11.99 | 0.7 / 14.8 | 8,784 relay to the host, with repairs; 4,534 waiting to be submitted |
| tenth-return | 43.3 / 89.6 | 142 / 1,258 | 69.7 / 1,286 | 95.8 / 1,174 | 14.6 s, 29.0 s, 30.9 s | 0.51 | 19.66 + 6.72 (41.25) | 0.67, 12.96, 13.64 | 0.8 / 101 | 1,236 socket, until the client has applied it; 384 shard to gateway |
| after | 43.3 / 90.6 | 127 / 1,393 | 65.4 / 1,430 | 91.8 / 1,185 |  | 0.48 | 18.10 + 6.55 (33.31) | 0.80, 12.35, 15.63 | 0.8 / 44.6 | 1,051 shard to gateway; 538 socket, until the client has applied it |
| slowed | 45.3 / 89.6 | 105 / 2,166 | 58.2 / 2,519 | 76.5 / 2,200 |  | 0.47 | 17.80 + 6.08 (32.84) | 0.81, 12.76, 15.54 | 0.7 / 52.1 | 2,011 shard to gateway; 419 socket, until the client has applied it |
| still-slow | 42.3 / 93.6 | 160 / 927 | 72.0 / 1,055 | 100 / 1,178 |  | 0.49 | 18.88 + 6.39 (40.09) | 0.66, 15.28, 10.36 | 0.7 / 27.8 | 458 socket, until the client has applied it; 359 host: checked and lined up, through a home if any |

From the kill on, some node's machine was losing 30-64% in nearly every stretch that we looked at, and often three or four were. There were eight verdicts. The node at half speed got its own after 29 s, against a goal of 10.
**J cannot say whether c8dfb39c helps or harms,** since its hosts were so much worse than I's.

### What stands in the way

These are the traced keystrokes that crossed the relay twice, outside the incident, in `peak` and `after`. Each goes by the worst of the twelve nodes' machines in its 5 s. G and H are [the third series](full-size-third-series.md).

| Stolen from the worst machine | G | H | I | J |
|---|---|---|---|---|
| Under 15% | 109 / 161 (5 stretches) | | | 108 / 136 (1) |
| 15-30% | 111 / 195 (15) | 140 / 273 (3) | 116 / 170 (13) | 111 / 178 (12) |
| 30-45% | 112 / 193 (10) | 133 / 632 (12) | 119 / 213 (16) | 118 / 228 (11) |
| More | 118 / 350 (1) | 137 / 1,825 (16) | 123 / 535 (2) | 135 / 929 (7) |

Every client depends on most of the twelve nodes, so one robbed machine is far more than 1% of the keystrokes. Of 124 stretches, six had no machine robbed of 15%.
So these machines cannot show 150 ms. **Nor does the table show that calm ones would:** the calm stretches stand at 136 and 161. The relay's floor is 90, the median is 110, and one repair or one late turn uses up the rest.

We tried two answers to robbed machines. Moving their work [costs several hundred ms for some seconds](several-robbed-nodes.md), and the hosts rob another machine sooner than that pays. Priorities and shorter waits did not help.
What we did not build is a keystroke that goes by two replicas at once. It would spare readers a slow replica, but not a slow leader or gateway, and the nodes have no CPU to spare for it at 25 cores.

## The backfill

f54eba21, placed as before, but with the relay and the workers on one machine.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 85.1 / 93.1 | 106 / 131 | 106 / 133 | 104 / 139 |  | 7.41 | 5.82 + 1.55 (1.20) | 0.50, 2.38, 3.73 | 0.5 / 1.7 | 6,817 host: history feed; 49.5 relay to the follower, with repairs |
| outage | 85.1 / 93.1 | 110 / 126,894 | 110 / 233 | 6,472 / 270,500 |  | 5.99 | 4.75 + 1.25 (0.42) | 0.44, 2.37, 2.76 | 0.6 / 10.5 | 186,228 waiting to be submitted; 1,369 host: history feed |
| backfill | 84.1 / 93.1 | 110 / 207 | 111 / 206 | 112 / 2,479 | 95.9 s, 120.1 s, 130.8 s | 6.21 | 4.68 + 1.28 (0.54) | 0.42, 2.29, 2.76 | 0.5 / 4.6 | 67.4 relay to the follower, with repairs; 54.8 relay to the host, with repairs |
| after | 85.1 / 93.1 | 104 / 125 | 104 / 125 | 105 / 133 |  | 5.99 | 4.76 + 1.23 (0.43) | 0.38, 2.30, 2.21 | 0.5 / 1.6 | 50.1 relay to the follower, with repairs; 46.4 relay to the host, with repairs |

Live typists had 205 ms in `backfill`, returning ones 3.7 s, and an open was current after 4.6 s, in 30 samples. It caught up in 131 s, from 92, and we did not find why.
We keep the change, since typing is the main job. [What bounds a backfill](what-bounds-a-backfill.md#where-the-goals-stand) names the two commits that would trade it back. While the archive was filled during the outage, live typists had 214 ms.

## A part of the federation

f54eba21 played `federation.json` without the lost node's two phases, with a `peak` of 120 s and `--focus 5,28,49,50 --max-history 0`. That is the busiest one-core domain, the one that had starved worst, the one that is away alone, and the busiest of the 150.
Their twelve nodes were pinned to one core each on three machines. Eleven more machines had the stand-ins, the relay and 60,000 clients, who typed 19,000 keystrokes a second.

| Phase | Limit | delivered | delivered locally | saved | Caught up: half, 90%, all | CPU a keystroke | Nodes' cores: computing + kernel (waiting) | Their machines: disk wait, other work, stolen | Schedule lag | The slowest 1% waited most |
|---|---|---|---|---|---|---|---|---|---|---|
| peak | 83.8 / 91.8 | 131 / 521 | 133 / 571 | 120 / 380 |  | 0.31 | 5.12 + 0.81 (3.72) | 0.20, 2.32, 1.35 | 0.7 / 4.5 | 739 host: history feed; 162 relay to the follower, with repairs |
| one-away | 83.8 / 90.8 | 149 / 32,256 | 140 / 35,922 | 122 / 21,156 |  | 0.26 | 4.24 + 0.77 (4.41) | 0.20, 2.26, 2.39 | 0.6 / 2.8 | 32,428 host: history feed; 58.3 relay to the follower, with repairs |
| one-returns | 83.8 / 92.8 | 138 / 7,424 | 134 / 7,240 | 122 / 469 | 10.2 s, 10.8 s, 11.0 s | 0.37 | 6.26 + 0.76 (7.14) | 0.14, 2.26, 0.80 | 0.8 / 30.6 | 12,142 host: history feed; 4,281 waiting to be submitted |
| many-away | 83.8 / 91.8 | 126 / 76,063 | 133 / 81,306 | 15,555 / 67,994 |  | 0.28 | 4.62 + 0.72 (4.53) | 0.16, 2.00, 1.66 | 0.7 / 47.2 | 71,238 relay to the follower, with repairs; 5,047 waiting to be submitted |
| many-return | 83.8 / 91.8 | 147 / 16,118 | 162 / 19,558 | 127 / 8,545 | 63.1 s, 66.4 s, 68.2 s | 0.42 | 7.16 + 0.93 (12.89) | 0.10, 2.16, 1.44 | 0.7 / 26.4 | 11,214 relay to the follower, with repairs; 2,426 follower: packet queue |
| after | 83.8 / 90.8 | 122 / 157 | 123 / 162 | 113 / 153 |  | 0.30 | 4.80 + 0.82 (2.48) | 0.21, 2.33, 1.61 | 0.6 / 2.7 | 50.7 relay to the host, with repairs; 49.0 relay to the follower, with repairs |

Those who never left had 1.1 s while the 150 returned, where the whole had 36 s and the goal is 200 ms. The busiest leader was then 94% busy, and 62% in `peak`; those that had starved stood at 80-90% throughout.
`peak` missed 150 ms by far. Its slowest 1% waited mostly for stand-ins and the relay: the traces that met no lagging rig had 251, and the time in real nodes was 69 at p99. In `after` the writers' readers had 149 ms and the incident 159.

## What went wrong, and the cost

The federation's part took three tries. In the first, each worker had 30,000 clients and a limit of 20,000 open files. In the second, four machines of stand-ins were full, and the median was 0.3 to 1.5 s; we ended it in `peak`. Nobody had rehearsed those sizes.
All of this cost 155 core-hours. The giant with pages and the whole federation did not run again.
