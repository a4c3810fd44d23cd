# Timed by turns with the last release

The question was whether federation protocol 2 and admission control cost anything on the loads that already met their goals.
The everyday load is as fast, takes 8-9% more actions per CPU-second, and sends half the relay bytes. The hot conversation
is 2-6 ms slower at p99 in two runs. In the third it fell 12 s behind, where 5a9cb20 only just missed its goal on a host that
kept it waiting longer. That may be a regression, and is the first thing to look into. The surge recovers in time, but misses its p99 goals.

Method: a fresh 32-vCPU AMD EPYC virtual machine that ran nothing else; 5a9cb20 and the product alternate, no warm-up run, the same
three seeds for both, shipped defaults, each commit's own load tool.
`./lattice bench scenarios/NAME.json --seed N --read-copies 0.01 --report report.json`. Figures are in seed order.
A group's figures are by typists, and the worst over its viewer groups.

## everyday.json, seeds 901-903

| | 5a9cb20 | b45c66d |
|---|---|---|
| p50, ms | 92, 89, 90 | 90, 89, 89 |
| p99, ms (goal 150: met in all) | 112, 106, 107 | 107, 105, 106 |
| p99.9, ms | 128, 113, 115 | 116, 111, 111 |
| Longest wait, ms | 296, 288, 297 | 245, 226, 260 |
| Actions per CPU-second | 215, 237, 236 | 251, 257, 258 |
| Relay bytes a keystroke | 11,572, 11,577, 11,366 | 5,663, 5,728, 5,647 |
| Largest node, MiB | 1,295, 1,283, 1,271 | 1,331, 1,285, 1,337 |
| writers p50/p99 | 92/113, 89/106, 91/108 | 90/108, 89/106, 90/106 |
| writers-cjk | 92/118, 90/106, 95/108 | 90/108, 89/106, 94/108 |
| co-writers | 92/113, 90/107, 93/108 | 90/108, 89/107, 92/108 |
| incident-shared | 92/114, 90/105, 85/100 | 91/109, 89/105, 85/99 |
| incident-own | 92/113, 90/105, 85/100 | 91/109, 89/105, 84/99 |

All six passed: converged, no promise broken, nothing missing. The host kept the machine waiting in 5a9cb20's first run
(297 vCPU-seconds, against 3-21 in the others), so that run flatters the comparison.

## hot.json, seeds 904-906

| | 5a9cb20 | c5acf38 |
|---|---|---|
| First minute p50, ms | 111, 99, 100 | 174, 99, 100 |
| First minute p99, ms (goal 150) | **154**, 123, 125 | **11,141**, 125, 128 |
| Second minute p50, ms | 105, 98, 99 | 107, 99, 100 |
| Second minute p99, ms (goal 150) | 137, 121, 122 | **187**, 127, 126 |
| Longest wait, ms | 342, 314, 414 | 12,257, 283, 296 |
| Deltas a second, first minute | 2,001, 2,000, 1,996 | 1,707, 2,000, 1,996 |
| Actions per CPU-second | 112, 104, 105 | 117, 102, 102 |
| Relay bytes a keystroke | 8,781, 9,140, 9,072 | 7,841, 9,458, 9,439 |
| Nodes' cores | 18, 19, 19 | 17, 20, 20 |
| Largest node, MiB | 593, 588, 563 | 594, 585, 592 |
| vCPU-seconds spent waiting for the host | 153, 12, 10 | 57, 7, 68 (the last two include a surge run) |

Both commits missed the goal with seed 904, and c5acf38 by far more. The two typing groups differ by at most 10 ms.
All six converged, with no promise broken and nothing missing. In c5acf38's bad run no leader changed and the load tool's lag
was 4 ms at p99. Its cause is not known, and the run was not repeated.

## surge.json, c5acf38 alone, seeds 905 and 906

Each ran just after that commit's hot run. Seed 904 and 5a9cb20 were not run, for lack of time.

| p50/p99/longest, ms | 905 | 906 | Goal |
|---|---|---|---|
| before: steady | 56/102/441 | 75/101/384 | |
| before: pasters | 51/283/339 | 84/105/334 | |
| surge: steady | 425/1,642/5,166 | 473/2,924/6,641 | p99 1 s, longest 5 s: both **missed** |
| surge: pasters | 213/1,664/2,793 | 257/4,424/4,882 | p99 1 s: **missed**; longest 5 s: met |
| surge: flood | 448/3,305/7,444 | 483/4,314/7,608 | p99 3 s: **missed** |
| recovery: steady | 107/471/588 | 189/748/884 | |
| recovery: pasters | 77/223/223 | 91/228/242 | |
| after: steady | 55/102/188 | 61/100/109 | p99 150: met |
| after: pasters | 51/103/106 | 85/106/106 | p99 150: met |
| Recovery, s | 2.8 | 3.5 | 5: met |
| Leader changes | 0 | 0 | 0: met |
| Deltas a second in the surge | 30,143 | 26,845 | |
| Actions per CPU-second | 3,253 | 3,260 | |
| Relay bytes a keystroke | 1,183 | 952 | |
| Largest node, MiB | 1,374 | 1,357 | |

Both converged, with no promise broken and nothing missing. stale.json and arrivals.json were not run.

## The round's last code

a3ebf5e, by the same method. `stale.json` ran on 24 cores of a machine whose other eight ran tests. All 24 runs passed, and in a3ebf5e's everyday, hot and surge runs no leader changed.

| | Seeds | 5a9cb20 | a3ebf5e |
|---|---|---|---|
| everyday: p99, ms | 1301-1303 | 106, 105, 106 | 106, 105, 105 |
| Actions per CPU-second | | 235, 251, 248 | 284, 290, 288 |
| hot, first minute: p50, ms | 1301-1303 | 100, 98, 100 | 102, 103, 101 |
| p99 | | 126, 124, 125 | 146, **192, 181** |
| p99.9 | | 158, 154, 147 | 199, 350, 293 |
| hot, second minute: p99 | | 124, 124, 122 | 127, **151, 152** |
| stale: caught up, s | 1321-1323 | 1.41, 1.35, 1.48 | 3.22, 3.31, 3.79 |
| surge: `steady` p99, s | 1311-1313 | 33.5, 34.7, 33.6 | 1.30, 1.69, 1.30 |
| Recovery, s | | 17.8, 15.4, 15.1 | 3.1, 2.6, 2.5 |

**`hot.json` has regressed since c5acf38,** which had 125-128 ms in its two good runs. The 12 s wait did not come back. In a shortened run most seconds had a p99 near 120 ms, and a few 190-250.
Nothing was paced in that run. One member's leader had p99s of 34 ms for a round and 15 for its commit.

Two guesses at the cause were wrong. Each row is one run of seed 1302, cut to 40 s, on a machine whose speed drifts.

| Change | p99, ms |
|---|---|
| None | 146 |
| The JVM's usual thresholds for compiling | 177 |
| A copy is written after 5 s again, not 10 | 203 |

Collections were spread evenly over the last run. But seconds 19, 55 and 59 of the typing were slow in all three, and 19 and 55 with another seed too.
So something is done in step, by the clock or by the amount typed. Stored documents and log files are the next suspects: see [stalls-in-step](stalls-in-step.md).
