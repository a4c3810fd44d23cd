# Timed by turns with 0.6.0

## The problem

Several fixes lie on a keystroke's path: the bound on a delta's work, parking, the order of changes of access, the hold on typing during an erasure, and the rank of a view that has fallen behind. Had they made ordinary typing slower? **Not at p50 or p99, and not in processor time that three runs can show. The p99.9 was worse in two pairs of three.**

## The runs

`everyday.json --max-seconds 20 --max-history 3 --read-copies 0.01` ran on one fresh virtual machine of 32 AMD EPYC cores, with each commit's own load tool and seeds 9501 to 9503. Every run kept every promise. Times are in ms.

| In `peak` | e860a8f1 | 0eec2f3a |
|---|---|---|
| `delivered`: p50 | 92.0, 92.9, 93.7 | 92.1, 92.6, 94.1 |
| p99 | 109.3, 111.0, 110.7 | 110.1, 110.4, 111.9 |
| p99.9 | 123, 136, 129 | **143**, 125, **150** |
| Longest | 213, 215, 227 | 240, 227, 222 |
| `saved`: p99 | 111.0, 112.8, 113.0 | 111.6, 112.1, 114.6 |
| The nodes' cores | 13.5, 13.8, 13.2 | 14.0, 13.3, 13.9 |
| The cores waited for their host, s | 14, 5, 3 | 1, 1, 1 |

## What is left

The p99.9 was not traced. One action in 10,000 changes a participant, and the typing just behind an invitation now waits for one more answer, but that is a guess. The later commit also had the calmer host.
The page was not timed, nor `hot.json`, nor anything at full size.
