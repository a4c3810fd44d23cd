# A concurrent collector, and a smaller compiler

All runs here shared a 32-vCPU machine with other work (load average 40-100). They are single runs, and
rank the options; they are not the product's figures.

## The problem

The first run of everyday.json had a p50 of 198 ms, where two relay hops need 80. A flight recording of
the largest domain showed young collections of 84 ms at the median and 585 ms at worst, with the serial
collector and a 64 MB young generation. The first guess had been that one core leaves no room for a
concurrent collector, and that so small a young generation would be collected in a few milliseconds. Both
were wrong: the write-back store keeps five seconds of entries alive, so every collection copies them, on
a machine whose caches 36 JVMs share. Growing metaspace and code cache also forced 19 full collections in
one run, of up to 309 ms.

## Collectors

Three or four domains at 3,000 keystrokes/s, 20 s after a warm-up of 15-25 s.

| Collector | Compiler | Longest pause | p99 |
|---|---|---|---|
| Serial, pre-touched, huge pages | default | 148 ms | 194 ms |
| ZGC | C1 only | 5 ms | 137 ms |
| Generational Shenandoah | C1 only | 1 ms | 130, 146 ms |
| Generational Shenandoah | smaller C2 | 5-9 ms | 114, 132 ms |
| **ZGC** | **smaller C2** | 2 ms | 116 ms |

G1's young pauses had a median of 29 ms in a run of its own. ZGC and Shenandoah used the same CPU. ZGC won
because every JDK build has it.

ZGC lets a heap grow to its limit. Ninety nodes of 1 GiB each ran the 128 GiB machine out of memory, so
the launcher now sets a soft limit when nodes share a machine.

## The compiler

With default settings C2 used 22-29 CPU-seconds in each node's first 45 s: half of a one-core node, and
for 90 nodes more than a minute of the whole machine. One sample showed 9% of a node's time in escape
analysis alone. Less inlining and no escape analysis roughly halve that.

The expected price was slower code. It barely showed. One conversation at 2,000 keystrokes/s on 15 nodes:

| Compiler | CPU-s in warm-up (12 s), next 15 s, next 15 s | p99 in the last 15 s |
|---|---|---|
| C1 only | 67, 77, 81 | 140 ms |
| Smaller C2 | 84, 89, 84 | 133 ms |
| C2 only for documents, hashing and protobuf | 80, 85, 87 | 133 ms |

A node's profile is flat: about a quarter kernel, an eighth Ed25519, and no Java method above 3%. It wakes
for a little work at a time, with cold caches, and better code does not help that. So production keeps C2,
and the launcher drops it only where there are more than two nodes to a core.

## What the collector has to move

Twelve equal domains at 6,000 keystrokes/s, each with other options, in one run. Cores of the leader:

| Options | Cores | Longest pause |
|---|---|---|
| ZGC, as shipped | 0.70 | 2 ms |
| With the full C2 | 0.68 | 4 ms |
| Pre-touched; and with 2 GiB | 0.66; 0.65 | 1 ms |
| Shenandoah, generational or not, with huge pages | 0.62-0.64 | 4 ms |
| G1 with a 5 ms goal, or an 8 MB young generation | 0.62, 0.60 | 52, 34 ms |
| Serial with 6-12 MB young | 0.62-0.63 | 487 ms |

No option was worth more than a seventh. What gave it away was a setting meant to save work: writing books after
20 s instead of 5 *raised* the leader from 0.69 to 0.82. The waiting entries were the cost. One loop over a host's
writers decoded nearly every followed entry, and a decoded keystroke is some thirty objects. That loop now
skips conversations without a local writer, and a lone entry keeps only its bytes once it has been shown.

For the same reason a book now leaves memory after 30-60 s without use. In large-domain.json the cache held up to
180,000, and collections took a quarter of a one-core machine.

## The collector yields

On one core a concurrent collection halves the loop's speed while it lasts, 0.15-0.6 s. Two follower domains
took the same 12,000 edits/s, each node pinned to a core. From the host's keystroke to their readers, p99 was
91-100 ms as shipped and 62-68 ms with the collector and the compiler at nice 10. The first domain was also being
profiled for half of the run, so part of that gap may be the profiler's. An earlier try at 7,000 edits/s showed
nothing, because its hosts were short of CPU.
