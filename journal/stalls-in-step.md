# Stalls that come in step

## The problem

`hot.json` had most seconds at a p99 of 110-130 ms, and a few at 180-340 that set the figure for its first minute. With `--rate 5`
the bad seconds were 21, 41 and 61: exactly the 20 s between stores of the document. [We had blamed those stores](hot-conversation.md) for all of it.

All runs here are single, with seed 502, on 32 cores that builds shared at low priority.

| `hot.json` | First minute | Second | Seconds over 170 ms, after the start |
|---|---|---|---|
| Before (a63bb69) | 131 ms | 111 ms | 6, 16, 17, 19, 20, 33, 67 |
| Documents encoded off the loop | 158 ms | 125 ms | 6, 19, 33, 36, 46, 55, 56, 110 |
| And siblings out of step | **120 ms** | **110 ms** | None |

## Documents

A save now freezes the document, which copies two references a message, and a thread at low priority encodes it. The result is stored
if the book still has that document; a cut drops it. The book stays in memory meanwhile. If the thread falls an eighth of the cache behind, the loop encodes by
itself, since a search of cold conversations could otherwise fill the heap.

We considered steps on the loop, which need no thread. One message may hold most of a document, so every encoder down to the runs would
have had to be resumable. We also considered a size below which the loop encodes at once, and chose one path, because the simulation's documents are all small and would never have
tested the other.

Saves had been spaced by a thousand times their cost, up to two minutes, which a restart then had to replay. They are 15-20 s apart again. The runs
above had 20-40 s, until a test showed that a quickly written history then had no checkpoint to read an old version from.

With `--rate 5` the 20 s beat went. In `hot.json` the change showed nothing, and the same seconds were bad as before: 6, 19, 33, 46.

## The log

Those are 13.3 s apart, which is 4 MiB of log. Each node filled its next log file with zeros when the present one was half full, and every node
of every domain had the same log, so 90 nodes wrote and synced 360 MiB at once. It ended after a minute, when files began to be reused. The stores' first flush, at 16 MiB, was second 55.

One disk for 90 nodes is the benchmark's doing, but the same holds for any domain: its three logs are equal, so all three disks were slow at the same moment,
and a commit could not take the quicker two. Each node now fills its next file at a point of its own, and flushes its store after an amount of its own.

## Tried on nodes, and left out

The load tool's stalls when a domain returned were the JVM dropping compiled code at branches that it had never seen, and
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` [ended them](java-client.md). A follower that becomes leader should suffer the same, so
every other one of eight equal domains got those options, and each leader was paused in turn. A second run swapped the halves.

| | p99 of the 4 s after each pause, ms | CPU-seconds in 20 s |
|---|---|---|
| Without | 246, 244, 243, 225, 251, 242, 242, 239 | 57.8, 57.2 |
| With | 243, 238, 246, 237, 229, 248, 247, 242 | 59.9, 59.6 |

They cost 4% and gain nothing. What is left of a failover is the 200 ms of noticing.
