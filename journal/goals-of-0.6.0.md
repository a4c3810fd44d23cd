# The goals of 0.6.0

0.6.0 set out to hold 150 ms in one very large domain, also while a node fails, and in the whole federation on far less CPU. This is how each goal ended.
Times are p99s in ms, and a figure by itself is one run. The last column names the entry that has the runs, the floor, and what stands in the way.
Two crossings of the relay take about 95 ms, which is the floor of every row that crosses it.

## One large domain

| Load | 0.5.0 | Goal | 0.6.0 | Outcome | Entry |
|---|---|---|---|---|---|
| `giant-federation.json`, `peak`: partners; the incident; `saved`; the audience | 41 s | 150, and 300 for the audience | 146; 117; 148; 200 on hosts that took 6%. 1.0-1.5 s on worse ones | **Met in one run** | [Third series](full-size-third-series.md#the-answers), and [what the machines add](full-size-baseline.md#what-stands-in-the-way) |
| Its `node-replaced`; `tenth-return`; `after`: the worst group | | 250; 250; 150 | 322; 296; 1,153 | **Missed** | [Third series](full-size-third-series.md#giant-g-the-peak-within-its-goals) |
| Its longest wait in `node-lost` | 121 s | 2 s | 4.9 s | **Missed** | [The dead node's own clients](handing-over-warm.md#what-stands-in-the-way) |
| The same `--like-browsers`, `peak` | Not run | 150, and 300 | 284; 331; 304; 382 | **Missed** | [With pages](full-size-third-series.md#the-giant-with-pages), [a page's hidden cost](a-pages-hidden-cost.md) |
| Its nodes' CPU | 28 cores | 18 | 25 | **Missed** | [The large domain's CPU](the-large-domains-cpu.md#what-stands-in-the-way). The floor is about 9.5. |
| Its largest node | | 6 GiB | 5.8 and 5.4; with pages 6.2 | Met, but for pages | |
| Its cold start | Tens of seconds | 1 s, and no election | 251 ms and none, in the first ten seconds. The whole warm-up had 981 ms, and 3.8 s on worse hosts | Met in one run | [Handing over warm](handing-over-warm.md#measured) |
| With one node at half speed, from 10 s after | Not noticed | 250 | Four small nodes: 108; later builds 188 and 486 | **Not run** at full size | [A node at half speed](a-node-at-half-speed.md#measured) |
| On 24 nodes | Not run | 1.8 times twelve's | | **Not run** | [Several relay shards](a-domain-on-several-shards.md) were built for it. |
| `giant.json --typists 12`: `saved`; `delivered` | 184; 158 | 135 | 409, 204, 153; 368, 216, 139 | **Missed** | [By turns](by-turns-with-eeb3a819.md), [one scheduler](one-scheduler.md#before-and-after) |
| `--typists 16` | | 150 | 13 s; 9 s, with a compiler that is now off | **Missed** | [All three nodes are full](gathering-in-proportion.md#three-loads-at-their-limits) |
| Twelve nodes on one machine | 1,550 actions a CPU-second | 2,500 | Six nodes had 2,060 | **Not run** | [The large domain's CPU](the-large-domains-cpu.md#what-each-change-gains) |
| `crowd-15000`: all are in; bystanders | 76 s; 457 | 5 s; 150 | 2.3 s; 112. With pages 6.9 s; 111 | Met, but for pages | [Without its list](a-crowd-opens-without-its-list.md#figures), and [the floor of 5 s for pages](calls-in-waves.md#what-stands-in-the-crowds-way) |
| `crowd-line --rate 4` | 478 | 150 | 112-125 at first, and 314-5,176 on a later build | **Missed** | [Both followers were full](calls-in-waves.md#the-other-loads-with-pages) |
| `hot-4 --like-browsers` | 1,870 | 150 | 103 | Met. Much of the gain is the load tool's. | [Presence as lists](presence-as-lists.md), [a cheap rig](a-cheap-rig.md) |
| `overload-kill`, `later` | 300 | 150 | 154 and 208 | **Missed** | [The two cores that are left are full](gathering-in-proportion.md#three-loads-at-their-limits) |
| `kill-6-leader` | 5-12 s | Normal within 3 s | Within 3 s in three runs, where normal was 272-521 | Met, on nodes that were nearly full | [Handing over warm](handing-over-warm.md#by-turns) |
| `three-lose-one`: the longest wait | 13 s | 2 s | 7.8, 8.1, 6.2 s | **Missed** | [The load tool lagged too](handing-over-warm.md#by-turns) |
| `stairs-6`, over three nodes | 1.3-1.5 times | 1.8 | Both hold 12,000 a second, and neither 16,000 | **Missed** | [A leader is full first](gathering-in-proportion.md#three-loads-at-their-limits) |
| Keys a CPU-second, over Hocuspocus's | 1.2 times | 1.5 | 1.2 | **Missed** | [Twelve writes take 200 µs of the 226 allowed](the-large-domains-cpu.md#beside-hocuspocus) |
| `everyday.json` | | No slower, and no dearer | | | [By turns](by-turns-with-eeb3a819.md) |

## The federation

| Load | Before | Goal | 0.6.0 | Outcome | Entry |
|---|---|---|---|---|---|
| `federation.json`, each group | 171, on 0.2.0 | 150 | Writers 360-930, and the incident 1.9-2.1 s | **Missed** | [Third series](full-size-third-series.md#the-whole-federation), [history that stays behind](history-that-stays-behind.md) |
| The same `--like-browsers` | Not run | 150 | | **Not run** | |
| Its CPU a keystroke | 4.25 ms | 3 | 4.7. An average domain alone takes 3.15 | **Missed** | [An average domain](an-average-domain-again.md#options). The floor is about 1.3. |
| Those who never left, while 150 domains return | 635 | 200 | 36 s, and those domains had not caught up after 600 s | **Missed, and worse** | [History that stays behind](history-that-stays-behind.md) |
| `backfill.json`: live typists; returning ones; an open | 364; 3.6 s; 5.3 s | 150; 1 s; 1 s | 356; 3.0 s; 1.1 s | **Missed** | [The host's loop needs 3 s for the held deltas](what-bounds-a-backfill.md#the-first-four-seconds) |
| Its catching up | 246 s | 150 s | 92 s | Met | [The limit is about 60](what-bounds-a-backfill.md#the-limit) |
| `hot.json` | 162 | 135 | 125, with two real domains | | [Checking once](checking-once.md#the-crowd-as-it-is) |
| The same `--like-browsers` | 461 | 150 | 129, with two real domains | Met there, and **not run** on all 30 | The same |
| At four times the rate | Not run | 150 | 153, 177, 148, with two real domains | **Missed** in two runs of three, and not run on all 30 | [A one-core host](a-crowds-signatures.md#what-stands-in-the-way) |
| `stale.json` | 3.4 s | No slower; live typists 150 | 3.9 s; 143-148 | **Not shown** | [Bundles](bundles.md) |
| `own/stale-400k.json` | | The same | | **Not run** | |

Every run that finished kept every promise.
