# Timed by turns with 0.5.0

## The problem

The scheduler, the trunk, bundles, tracing and rule level 2 were all timed on large domains. Had they made a small one slower or dearer? **Not by more than the noise, which is a tenth.**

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
