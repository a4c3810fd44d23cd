# Timed by turns with 0.5.0

## The problem

The scheduler, the trunk, bundles, tracing and rule level 2 were all timed on large domains. Had they made a small one slower or dearer? **`everyday.json` is no slower once warm, and at most a few percent dearer. `hot.json` is slower and dearer, and that was found too late to mend.**

Each section but one is a fresh virtual machine of 32 AMD EPYC cores, with each commit's own load tool. Every run kept every promise. Times are in ms.

## Halfway

`everyday.json --max-seconds 20 --max-history 3 --read-copies 0.01` ran on one fresh virtual machine of 32 AMD EPYC cores, with each commit's own load tool and seeds 9301 to 9303. Its 36 nodes each count one core. Every run kept every promise.

| In `peak` | eeb3a819 | c6a4247b |
|---|---|---|
| `delivered`: p50, ms | 101, 95, 94 | 94, 91, 93 |
| p99 | 138.6, 116.2, 112.2 | 113.8, 109.9, 111.9 |
| The worst group's p99 | 155, 127, 114 | 119, 114, 116 |
| Actions per CPU-second | 199, 211, **241** | 207, 233, **216** |
| Frames on the relay, thousands | 381, 413, 423 | 439, 454, 449 |
| Bytes on the relay, MB | 352, 343, 348 | 321, 322, 324 |
| A node's largest size, mean MiB | 1,312, 1,308, 1,316 | 1,329, 1,322, 1,329 |
| The warm-up's p99 | 175, 145, 121 | 194, 126, 141 |
| The cores waited for their host, s | 322, 36, 3 | 92, 1, 2 |

The medians favour the later commit, but 0.5.0's first two runs met a busy host. In the one calm pair the later commit took 12% more processor time, and its own two calm runs differ by 8%.
It sends 6-10% more frames in the calmer pairs, and 6-9% fewer bytes. We did not look for the cause of either.

## The giant, at 9a5246fa

`giant.json --focus 0 --node-cores 5 --typists 12 --phases 1 --max-seconds 25`. Both builds' nodes used about 12.2 cores.

| | eeb3a819 | 9a5246fa |
|---|---|---|
| `saved`: p50 | 261, 91, 84 | 90, 45, 41 |
| p99 | 875, 240, 199 | 409, 204, 153 |
| `delivered`: p99 | 845, 199, 163 | 368, 216, 139 |
| The cores waited for their host, s | 296, 3, 3 | 54, 2, 1 |

## The everyday load, at 6c61f499

Seeds 9401 to 9403, with `--read-copies 0.01`. The first had `--max-seconds 30 --max-history 3`. The second had `--focus 0,1,2,3 --node-cores 1 --max-seconds 20 --max-history 0`, so that each node really had only one core.

| | eeb3a819 | 6c61f499 |
|---|---|---|
| All 36 nodes: `delivered` p99 | 113, 112, 114 | 109, 111, 111 |
| The worst group's | 115, 114, 119 | 113, 114, **134** |
| The warm-up's | 119, 120, 127 | **146, 196, 284** |
| Actions per CPU-second | 230, 243, 242 | 232, **210, 229** |
| Waited for the host, s | 20, 1, 52 | 70, 22, 28 |
| Twelve pinned nodes: p99 | 112, 112, 113 | 109, 109, 110 |
| The worst group's | 114, 114, 117 | **182**, 111, 113 |
| The warm-up's | 118, 116, 118 | 116, 117, 116 |
| Actions per CPU-second | 668, 712, 693 | 696, 699, 730 |
| Waited for the host, s | 1, 1, 1 | 2, 10, 0 |

The 182 ms was not traced. Our first guess for the warm-up was the long drill, but only a split domain plays it.
The later load tool traces 40,000 deltas, which is a fifth of so short a run, and the earlier one none. So we ran four equal domains in one run with `--trace-one-in 0`, two on each build, on 14 cores of a busy machine:

| A domain's cores | eeb3a819 | Main, a little later |
|---|---|---|
| The first 10 s | 1.61, 1.64 | **1.89, 1.69** |
| The next 30 | 1.09, 1.11 | 1.08, 1.07 |
| The 40 after those | 0.89, 0.91 | 0.91, 0.85 |

Once warm, a node is no dearer there. Its first seconds probably are, which would show where 36 nodes begin together on 32 cores.

## The last code

Seeds 9601 to 9603, with `--read-copies 0.01`, and `--trace-one-in 0` for 78433d47. The first baseline has neither option, and ran straight after 78433d47 each time.
`everyday` had 25 s of warm-up, 20 of load and a history of 3. The host was busy during the first three turns, so read each figure beside its wait.

| `everyday` | 0e5168d | eeb3a819 | 78433d47 |
|---|---|---|---|
| `delivered`: p50 | 149, 90, 93 | 97, 99, 96 | 95, 92, 94 |
| p99 | 671, 143, 155 | 150, 135, 113 | 128, 110, 111 |
| The worst group's | 917, 153, 171 | 190, 147, 115 | 135, 143, 114 |
| The warm-up's | 5,658, 763, 2,913 | 152, 601, 118 | 178, 170, 142 |
| The nodes' cores | 22.9, 19.1, 18.9 | 12.9, 13.5, 11.9 | 14.1, 12.1, 12.8 |
| Actions per CPU-second | 131, 152, 158 | 232, 217, 251 | 213, 241, 233 |
| The largest node, MiB | 864, 864, 863 | 1,376, 1,363, 1,382 | 1,357, 1,428, 1,403 |
| Bytes on the relay, MB | 620, 569, 580 | 344, 329, 336 | 319, 300, 311 |
| Waited for the host, s | 75, 1, 6 | 144, 758, 3 | 98, 1, 12 |

The medians of CPU are equal. But 0.5.0's worst run was robbed, and the later build took 7% and 9% more in the other two pairs. So tracing was not the whole difference, and **"no dearer" is not shown** with all 36 nodes.

| `hot --phases 1 --max-seconds 20`, all 90 nodes | eeb3a819 | 78433d47 |
|---|---|---|
| `delivered`: p50 | 132, 110, 109 | 121, 106, 117 |
| p99 | 244, 148, 150 | **304, 163, 182** |
| The nodes' cores | 17.5, 19.2, 18.9 | **20.9, 20.8, 21.7** |
| Frames on the relay, thousands | 100, 130, 138 | 138, 151, 145 |
| Waited for the host, s | 85, 43, 15 | 25, 1, 2 |

**That is a regression:** slower in each pair, and 9-20% dearer, on a calmer host. Until then `hot.json` had been timed on this release only with two real domains, where it had 125 ms.
We suspect [signing at once](signing-at-once.md), which gives each of 30 leaders more signatures to check, on a machine that 90 nodes and the load tool nearly fill. Nothing was isolated.
The first thing to try is a lower rate for [a crowd's signatures](a-crowds-signatures.md#options): its hundred a second does not bind at a domain's 67 keystrokes.

| `giant`, as above | eeb3a819 | 78433d47 |
|---|---|---|
| `saved`: p50 | 98, 93, 86 | 469, 43, 40 |
| p99 | 299, 279, 222 | **1,783**, 211, 282 |
| `delivered`: p99 | 300, 232, 185 | **1,476**, 200, 300 |
| Actions per CPU-second | 4,705, 4,969, 4,648 | 5,350, 4,514, 4,741 |
| The largest node, MiB | 6,569, 6,404, 6,555 | 7,429, 6,185, 6,112 |
| Waited for the host, s | 18, 49, 10 | 547, 0, 1 |

The typical keystroke is saved in half the time. The p99 is no better, and the CPU the same.
No time was left for `faults.json`, `maintenance.json`, `arrivals.json`, `--typists 16` or the twelve nodes.
