# Keeping the relay's own delay near a millisecond

## Problem

A keystroke crosses the relay twice, and whatever the relay adds to the injected delay counts against
the servers. It must also never deliver early, which would flatter them. `RelayBenchmark` measures both.
All figures are from a 32-vCPU EPYC VM shared with other builds, over loopback, one 10 s run each unless
stated. The load is 150,000 frames/s of 500 B and 30,000 of 5 KB among 30 domains, with a 35 ms delay.
No run delivered a frame early.

## Shards

| Shards | Collector | Cores | Added p50 / p99, ms |
|---|---|---|---|
| 1 | G1 | 0.87 | 1.56 / 10.3 |
| 2 | ZGC | 0.94 | 1.04 / 1.88 |
| 4 | ZGC | 1.36 | 0.95 / 1.58 |

One thread carries the load but has no room left. Shards share nothing and talk over sockets even inside
one process, so one machine runs the same code as many.

## The collector sets the tail

Every frame lives for its whole delay, so each young collection has that much traffic to copy. Four shards:

| Collector | Added p99 / p99.9, ms |
|---|---|
| Serial | 6.31 / 16.9 |
| G1 | 2.11 / 12.2 |
| Parallel | 1.73 / 8.02 |
| ZGC | 1.58 / 1.78 |

We chose ZGC over pooled buffers with reference counts, which were not tried: plain arrays keep the fault
logic free of Netty. With a quarter of the load in a process, Serial with a 64 MB young generation also
did well (1.56 / 2.42).

Three runs with ZGC and a heap free to grow to 4 GB had a p99 of 550 ms or more. One of them probably
overloaded the benchmark's own six threads with 200 domains; it now has a thread for every five. A
repeat with GC logging showed neither the delay nor an allocation stall. We suspect the first touch of new heap
pages on a busy VM. With fixed, pre-touched heaps the delay did not return in ten loaded runs, but the cause
is not proven.

## The tick

| Tick | Cores | Added p50 / p99, ms |
|---|---|---|
| 1 ms | 1.36 | 0.95 / 1.58 |
| 0.5 ms | 1.83 | 0.67 / 1.11 |

Halving it saves about 0.3 ms a hop, but can double the wake-ups of a busy one-core node. We kept 1 ms,
without measuring the nodes' side. The tick is a minimum gap, not a grid, so a quiet relay is punctual
(p50 0.44 ms at 1,000 frames/s) and an idle one has no tick.

## Batching between shards

With n shards, forwarding every tick costs each one n − 1 writes a millisecond. The sender's shard
therefore draws each copy's fate and sends the time when it is due, and a batch waits up to 8 ms inside
the delay. A remaining duration would be simpler than a time, but whatever a batch spent in a socket
or behind a busy thread would be added to it. The receiver instead keeps the smallest gap seen between
the two clocks, which can only err late.

At 16 shards and 1.25 million frames/s, waiting 1 ms took 7.0 cores and added 3.2 / 25 ms, and waiting 8 ms
took 6.7 and added 1.7 / 12. The machine was saturated in both runs, so that is weak evidence, and the
saving in CPU is smaller than we expected. With no injected delay there is nothing to hide in: the
usual load then adds 1.40 / 2.56 ms.
