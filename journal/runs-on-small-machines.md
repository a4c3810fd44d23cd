# Runs on one-core and four-core machines

The question was how much typing a domain carries with a p99 of 150 ms when each node has a small machine of its own.
No run reached 150 ms. Every run kept every promise and converged.

## Method

Virtual machines on AMD EPYC, TLS, the shipped JVM options, one run for each row. Times are `delivered`, in ms.
*Before* is the code before `c5acf38`, "Gather only for a queue that lasts", and *after* has that change.

The machines' network is a tunnel that runs on their own cores. On the busiest one-core machines the node got 0.35 to
0.46 of the core, the tunnel's process 0.10 to 0.20, and the hypervisor took 0.04 to 0.20. Speeds also vary between
machines. From the second run on, a script read `/proc` on each machine every two seconds.

## everyday.json on 36 one-core machines

The phase was cut to 60 s. The relay had two machines of two cores, and the load tool three of four.

| Code | Seed | p50 | p99 | Longest | Nodes' cores | Actions per CPU-second |
|---|---|---|---|---|---|---|
| 0.1.0 | 9113 | 119 | 201 | 419 | 12.3 | 246 |
| Before | 9101 | 115 | 617 | 1,330 | 11.7 | 254 |
| Before | 9102 | 133 | 717 | 1,089 | 12.0 | 252 |
| Before | 9103 | 125 | 705 | 1,056 | 11.8 | 254 |
| After | 9114 | 122 | 323 | 1,513 | 12.0 | 252 |
| Before, `--like-browsers` | 9104 | 318 | 2,806 | 7,547 | 13.9 | 218 |

- The first guess for the 617 ms was a growing heap. In the next run the heaps that we sampled did not grow. Instead each
  second's p99 kept stopping near 800 ms, which is the longest gathering time and one crossing. Short stalls made a
  node ask its typists to gather. The change halved the p99.
- The p99 is still worse than 0.1.0's, by one run of each, and we did not find why. A keystroke costs the same.
- With `--like-browsers`, 181,951 actions made 181,950 deltas, so nothing was gathered even under overload. The tool
  shows the cursor after each action, and the Java client sends the draft before each cursor, past its throttle.

## federation.json, focused on domain 0

With `--phases 1 --max-seconds 40 --max-history 0 --read-copies 0.01`. Twelve processes of stand-ins had six machines of
four cores, and four relay shards had two cores each. Five workers had five machines of four cores, or two in the
four-core runs.

| Cores a node | Code | `--typists` | Seed | p50 | p99 | Longest | Leader's loop | Stand-ins' machines |
|---|---|---|---|---|---|---|---|---|
| 1 | Before | 0.25 | 9106 | 198 | 764 | 2,990 | 76% | Not sampled |
| 1 | Before | 1 | 9105 | 8,479 | 25,784 | 66,765 | 99% | Full |
| 4 | Before | 0.5 | 9110 | 222 | 1,407 | 3,681 | 51% | Full |
| 4 | After | 1 | 9108 | 776 | 11,008 | 21,709 | 66% | Full |

The four-core rows are spoilt, and say nothing of what four cores carry. We had sized the stand-ins by the 20 cores that
they need on one machine. Across machines they got 14 or 15 of their 24, and the tunnel and the hypervisor took most of
the rest. In the last row the relay also dropped 245 frames for slow receivers. Try twice the cores for stand-ins.

## Kills on one core

Before, `--typists 0.25`, seed 9107. The file was federation.json with these phases in place of its own.

| Phase | Seconds | p50 | p99 | Longest | Longest `saved` |
|---|---|---|---|---|---|
| No fault | 30 | 172 | 756 | 10,629 | 12,268 |
| A follower is killed | 25 | 6,390 | 16,794 | 25,723 | 22,938 |
| It restarts on its disk | 40 | 696 | 18,186 | 30,413 | 122,962 |
| The leader is killed | 30 | 9,006 | 44,933 | 95,273 | 121,487 |

An action counts in the phase that made it, so the long waits of the first and third rows are probably those of the
next kill. The goals were 5 s for a follower and 2 s for the leader. The surviving nodes' loops were 95 to 99% busy, and
clients gave up 192,702 attempts to connect because the node did not answer. The last edit was saved 91 s after typing ended.

## Not measured

`--typists 2`, factors below 0.25, two and eight cores, and `hot.json`. Of the code after the change, only the two rows
above.
