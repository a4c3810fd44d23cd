# How long a round is

## The problem

A keystroke waits for two rounds: the host's and the follower's. A round costs the leader about 0.6 ms and
each follower 0.45 ms, whatever it carries. In stale.json, with 4 ms rounds, a node used a quarter of a
core for only 440 keystrokes/s. Shorter rounds buy latency with CPU; on a busy machine, CPU is latency.

## Options

The gap is the larger of a floor and a multiple of the recent commit time, up to four floors. Four domains
at 3,000 keystrokes/s, side by side on a busy machine, one run each:

| Floor | Multiple | p50 | p99 | Cores, 12 nodes |
|---|---|---|---|---|
| 6 ms | 3 | 69 ms | 125 ms | 6.1 |
| **6 ms** | **1** | 66 ms | 119 ms | 6.25 |
| 3 ms | 1.5 | 64 ms | 119 ms | 6.9 |

The multiple of 3 was a wrong guess: it was meant to make an overloaded machine back off, but commit time
includes waiting for the processor, so rounds grew to 24 ms long before anything was saturated. Allowing
only two unapplied rounds already makes them grow when they must.

An idle leader proposes at once. Outbox entries and cursors start no round of their own for up to 24 ms,
because the keystroke has already left for the host.

## Decoding once

Every node at first decoded every followed entry in order to store it: 12.6% of a follower's Java time,
and decoded entries were what the collector kept copying. The leader must decode, to compute the hashes. It
now logs the segment's outline beside its bytes, and the other nodes decode only what they show. With every
conversation open, where this cannot help much, CPU fell from 5.8 to 5.55 cores.
