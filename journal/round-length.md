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

## Stretching with load

We guessed that most of a busy node's cost was fixed for each round or wake-up. Twelve equal domains at 6,000
keystrokes/s, two for each setting, in one run; cores of a leader and of another node:

| Round | Relay frames handled | Leader | Other |
|---|---|---|---|
| 6 ms | As they come | 0.69 | 0.34 |
| 12 ms | As they come | 0.65 | 0.30 |
| 6 ms | Every 6 ms | 0.65 | 0.35 |
| 12 ms | Every 12 ms | 0.60 | 0.31 |
| 24 ms | Every 24 ms | 0.54 | 0.28 |

Wrong: even at 24 ms, 90 µs an edit remained, so the work went into the cost of each edit. Holding frames back
was not kept. The floor is now 5 ms, and the gap grows once the loop is idle less than half of the time, which
also thins out [signatures](one-signature-a-round.md). Starting to stretch at a quarter made no difference (p99
123 ms both ways, four domains at 9,000 keystrokes/s).

## Two commits between rounds

On an idle machine hot.json had a p50 of 122 ms, against 103 on a busy one with other priorities. We guessed that 90 nodes
had saturated the one disk, and doubled the multiple so that they would back off sooner. Alternating runs, three seeds, p99 in ms:

| Multiple | hot.json, first minute | Second minute | everyday.json --typists 3 |
|---|---|---|---|
| 1 (c419c6c) | 557, 195, 208 | 246, 205, 190 | 208, 148, 225 |
| **2** (3eba72e) | 220, 183, 181 | 203, 179, 177 | 178, 155, 173 |

It won five pairs of six, but the guess was wrong: a write took 0.2 ms. The machine had 60-85 threads waiting to run while a
quarter of its time was idle, so the nodes probably wake in bursts, all for the same push. That is where to look next.

## Telling the siblings first

One write a turn had a hidden price. The leader announced a commit after it had applied the entry and served its own
clients, so the nodes worked one after the other. It now writes to its siblings before applying, and to the relay
before any client. The same load, one run each on a busy machine: p50 88 to 67 ms, p99 157 to 123 ms, at the same CPU.

## Decoding once

Every node at first decoded every followed entry in order to store it: 12.6% of a follower's Java time,
and decoded entries were what the collector kept copying. The leader must decode, to compute the hashes. It
now logs the segment's outline beside its bytes, and the other nodes decode only what they show. With every
conversation open, where this cannot help much, CPU fell from 5.8 to 5.55 cores.
