# The goals of 0.6.0

0.6.0 set out to hold 150 ms in one very large domain, also while a node fails, and in the whole federation on far less CPU. This is how each goal ended.
Times are p99s in ms, and a figure by itself is one run. The last column names the entry that has the runs, the floor, and what stands in the way.
Two crossings of the relay take about 95 ms, which is the floor of every row that crosses it.

## One large domain

| Load | 0.5.0 | Goal | 0.6.0 | Outcome | Entry |
|---|---|---|---|---|---|
| `giant-federation.json`, `peak`: partners; the incident; `saved`; the audience | 41 s | 150, and 300 for the audience | 163; 222; 175; 270, and 205; 172; 195; 276. An earlier build had 146; 117; 148; 200 once, with its own typists' edits to partners at about 160 | **Missed** | [The last runs](full-size-last-runs.md#what-stands-in-the-way), and [what the machines add](full-size-baseline.md#what-stands-in-the-way) |
| Its `node-replaced`; `tenth-return`; `after`: the worst group | | 250; 250; 150 | 321; 353; 346, and 1,126; 1,384; 1,522 | **Missed** | [The last runs](full-size-last-runs.md#the-giant) |
| Its longest wait in `node-lost` | 121 s | 2 s | 4.1, 6.2 s | **Missed** | [The dead node's own clients](the-seconds-after-a-loss.md) |
| The same `--like-browsers`, `peak` | Not run | 150, and 300 | 284; 331; 304; 382 | **Missed** | [With pages](full-size-third-series.md#the-giant-with-pages), [a page's hidden cost](a-pages-hidden-cost.md) |
| Its nodes' CPU | 28 cores | 18 | 25.9, 24.5 | **Missed** | [The large domain's CPU](the-large-domains-cpu.md#what-stands-in-the-way). The floor is about 9.5. |
| Its largest node | | 6 GiB | 5.5, 6.2; with pages 6.2 | **Missed** in two runs of three | |
| Its cold start | Tens of seconds | 1 s, and no election | 763 ms in the worst second, and none. Earlier runs had up to 12 s behind a robbed node | Met in one run | [The seconds after a loss](the-seconds-after-a-loss.md) |
| With one node at half speed, from 10 s after | Not noticed | 250 | 340-590, and 778-1,178. Five small nodes had 129 | **Missed** | [Several robbed nodes](several-robbed-nodes.md#at-full-size-missed) |
| On 24 nodes | Not run | 1.8 times twelve's | | **Not run** | [Several relay shards](a-domain-on-several-shards.md) were built for it. |
| `giant.json --typists 12`: `saved`; `delivered` | 184; 158 | 135 | 1,783, 211, 282; 1,476, 200, 300, the first on a robbed host. By turns, 0.5.0 had 299, 279, 222; 300, 232, 185 | **Missed** | [By turns](by-turns-with-eeb3a819.md), [one scheduler](one-scheduler.md#before-and-after) |
| `--typists 16` | | 150 | 13 s; 9 s, with a compiler that is now off | **Missed** | [All three nodes are full](gathering-in-proportion.md#three-loads-at-their-limits) |
| Twelve nodes on one machine | 1,550 actions a CPU-second | 2,500 | Six nodes had 2,060 | **Not run** | [The large domain's CPU](the-large-domains-cpu.md#what-each-change-gains) |
| `crowd-15000`: all are in; bystanders | 76 s; 457 | 5 s; 150 | 2.3 s; 112, and 3.5 s; 124. With pages 6.9 s; 111, and 10.1 s; 390 | Met, but for pages | [Without its list](a-crowd-opens-without-its-list.md#figures), and [the floor of 5 s for pages](calls-in-waves.md#what-stands-in-the-crowds-way) |
| `crowd-line --rate 4` | 478 | 150 | 7,203; 187; 163, by phase | **Missed** | [Loads at their limits](loads-at-their-limits.md) |
| `hot-4 --like-browsers` | 1,870 | 150 | 103 | Met. Much of the gain is the load tool's. | [Presence as lists](presence-as-lists.md), [a cheap rig](a-cheap-rig.md) |
| `overload-kill`, `later` | 300 | 150 | 154 and 208 | **Missed** | [The two cores that are left are full](gathering-in-proportion.md#three-loads-at-their-limits) |
| `kill-6-leader` | 5-12 s | Normal within 3 s | Within 3 s in three runs, where normal was 272-521 | Met, on nodes that were nearly full | [Handing over warm](handing-over-warm.md#by-turns) |
| `three-lose-one`: the longest wait | 13 s | 2 s | `saved` 2.7, 2.0, 1.9 s; `delivered` 3.1, 2.4, 2.1 s | **Missed** | [The seconds after a loss](the-seconds-after-a-loss.md) |
| `stairs-6`, over three nodes | 1.3-1.5 times | 1.8 | Both held 12,000 a second, and neither 16,000. A later build had 261 at 12,000 | **Missed** | [A leader is full first](gathering-in-proportion.md#three-loads-at-their-limits), [the later run](loads-at-their-limits.md) |
| Keys a CPU-second, over Hocuspocus's | 1.2 times | 1.5 | 1.2 | **Missed** | [Twelve writes take 200 µs of the 226 allowed](the-large-domains-cpu.md#beside-hocuspocus) |
| `everyday.json`, on one-core nodes too | 150, 135, 113 | No slower, and no dearer | 128, 110, 111. Pinned nodes cost the same. All 36 took up to 9% more CPU in pairs on a like host, and their warm-up is slower | No slower once warm: met. No dearer: **not shown** | [By turns](by-turns-with-eeb3a819.md#the-last-code) |

## The federation

| Load | Before | Goal | 0.6.0 | Outcome | Entry |
|---|---|---|---|---|---|
| `federation.json`, each group | 171, on 0.2.0 | 150 | Writers 360-930, and the incident 1.9-2.1 s | **Missed** | [Third series](full-size-third-series.md#the-whole-federation), [history that stays behind](history-that-stays-behind.md) |
| The same `--like-browsers` | Not run | 150 | | **Not run** | |
| Its CPU a keystroke | 4.25 ms | 3 | 4.7. An average domain alone takes 3.15 | **Missed** | [An average domain](an-average-domain-again.md#options). The floor is about 1.3. |
| Those who never left, while 150 domains return | 635 | 200 | 36 s, and those domains had not caught up after 600 s. After four fixes, with four real domains: 1.1 s, and 68 s | **Missed, and worse** | [History that stays behind](history-that-stays-behind.md), [the last runs](full-size-last-runs.md#a-part-of-the-federation) |
| `backfill.json`: live typists; returning ones; an open | 364; 3.6 s; 5.3 s | 150; 1 s; 1 s | 205; 3.7 s; 4.6 s | **Missed** | [What bounds a backfill](what-bounds-a-backfill.md#where-the-goals-stand) |
| Its catching up | 246 s | 150 s | 131 s | Met | [The limit is about 60](what-bounds-a-backfill.md#the-limit) |
| `hot.json` | 162. By turns, 244, 148, 150 | 135 | 304, 163, 182, for 9-20% more CPU. With two real domains, 125 | **Missed, and worse** | [By turns](by-turns-with-eeb3a819.md#the-last-code) |
| The same `--like-browsers` | 461 | 150 | 129, with two real domains | Met there, and **not shown** on all 30 | [Checking once](checking-once.md#the-crowd-as-it-is) |
| At four times the rate | Not run | 150 | 153, 177, 148, with two real domains | **Missed** in two runs of three, and not run on all 30 | [A one-core host](a-crowds-signatures.md#what-stands-in-the-way) |
| `stale.json` | 3.4 s | No slower; live typists 150 | 3.9 s; 143-148 | **Not shown** | [Bundles](bundles.md) |
| `own/stale-400k.json` | | The same | On starved cores both missed the deadline, and 0.6.0 by more | **Not shown** | [What bounds a backfill](what-bounds-a-backfill.md#where-the-goals-stand) |

Every run that finished kept every promise.
