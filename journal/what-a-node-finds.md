# The cores and memory that a node finds

## The problem

A node's options named one core and 1.5 GiB. The largest domain needed five flags to use a bigger machine, and its extra threads never ran by default.
We also suspected that one core and many want different collectors and compilers.

## Options

Eight domains at 5,000 keystrokes/s, each node pinned to a core of a quiet 32-core machine and about 40% busy. Each domain had other options, so they
compare within a run; there were three runs of 45 s. Domains with equal options differed by up to 3%. CPU is for three nodes. *Late* is how long after its time a
timer of the loop ran.

| Options | CPU, ms/s | Of that, compiling | Commit p99, ms | Late p99, ms |
|---|---|---|---|---|
| **As shipped: ZGC, the smaller C2** | 1,117-1,151 | 35 | 2.7-3.0 | 1.7-1.8 |
| A heap of 2-3 GiB | 1,116 | 37 | 3.0 | 1.7 |
| A heap of 0.4 GiB | 1,202 | 40 | 3.4 | 2.3 |
| G1, 5 ms goal | 1,084 | 37 | 4.2 | 3.0 |
| The same without huge pages | 1,144 | 37 | 4.1 | 3.5 |
| Serial, 8 MB young | 1,121 | 35 | 4.8 | 4.1 |
| The full C2 | 1,269 | 227 | 3.8 | 2.3 |
| C1 only | 1,515 | 4 | 3.9 | 2.4 |
| C2 only | 1,142 | 52 | 2.5 | 1.7 |
| Compiling 5 or 20 times sooner | 1,165, 1,137 | 49, 45 | 3.2, 2.9 | 1.9 |
| Netty's pooled allocator | 1,177 | 49 | 2.8 | 1.9 |
| Ordinary object headers | 1,161 | 39 | 3.1 | 1.8 |

On a busy machine, Shenandoah used 5-11% more than ZGC: its control threads wake 800-1,700 times a second.

G1 saves 4-8%, and all of that is huge pages, which ZGC gets only where `shmem_enabled` allows. Its pauses were 9 ms every 4 s at a third of this load, and a keystroke
crosses four nodes. The full C2 saves the loop 5% and spends four times that on compiling through the first minutes. So **one collector and one compiler serve every size**.

We guessed that on one core the log writer, which wakes four times a round, waits out the loop's time slice each time. Linux lets a thread ask for a short slice:

| Scheduling, two domains each | Commit p99, ms | Late p99, ms |
|---|---|---|
| As shipped | 3.0, and 4.2 in the domain that hosts the busiest conversation | 1.8, 2.5 |
| 0.1 ms slices for the writer | 3.3, 3.2 | 2.1, 2.0 |
| And 0.3 ms for the loop | 2.9, 2.8 | 1.6, 1.5 |
| And collector and C2 only when idle | 2.5, 2.8 | 1.4, 1.4 |

Half a millisecond did not pay for native calls and a collector that could starve. Not kept.

## What changed

The JVM counts the cores. The largest heap is 38% of the memory, as before on 4 GiB, and at most 8 GiB. The first heap stays 1 GiB, because it is touched before the node
serves. A launcher that starts several nodes on one machine gives each one core and 4 GiB, as before: extra threads cost wake-ups, and gain only on a loop that is full.
