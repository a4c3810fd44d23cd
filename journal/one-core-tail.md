# What sets the p99 on one-core machines

The goal was a p99 of 150 ms for `everyday.json` on 36 one-core machines. **It is missed, and the p99 is still worse than 0.1.0's.**

All runs are single, with TLS and the phase cut to 50 or 60 s, and all kept every promise. The relay had two or four cores, and the load tool three or four machines of four.
Equal work took up to 1.7 times as long on one machine as on another, so which three hold the largest domain matters as much as any option below.

## The result

Runs with one seed had the same machines in the same places. Each seed put the largest domain on other machines. 0.1.0 ran ten minutes earlier.

| Code | Seed | p50 | p99 | The median second's p99 | Actions gathered | Actions per CPU-second |
|---|---|---|---|---|---|---|
| 0.1.0 | 9221 | 113 | 247 | 197 | 0.02% | 244 |
| 0.1.0 | 9222 | 112 | 256 | 183 | 0.02% | 248 |
| 43c6743 | 9221 | 110 | **415** | 171 | 0.9% | 264 |
| 43c6743 | 9222 | 115 | **646** | 253 | 5.0% | 267 |
| 43c6743 | 9223 | 117 | **451** | 215 | 2.5% | 268 |
| 43c6743, [`--like-browsers`](cursors-in-frames-that-go-anyway.md) | 9224 | 161 | **950** | 893 | 21% | 241 |

## What we counted

The clue was that the busiest followers' collectors ran for 25 s of 60. That is time on the clock, at nice 10. They used 2-5% of the core, and a follower allocates only 16 MB/s.
Each thread's `schedstat` gave this for a follower of the largest domain, with 2,600 clients:

| Use | Share of the core |
|---|---|
| The loop: a quarter of it writes to clients, a fifth checks signatures | 29% |
| Compiler, collector, encoder, compactions and the log's writer | 11% |
| The process of the machine's network tunnel | 18% |
| Busy outside both: by its traffic, more of the tunnel, and the kernel | 19% |
| Taken by the host | 16% |
| Idle | 7% |

The host takes its share in lumps. A probe at the highest priority found such a machine frozen six times a second, for about 20 ms and up to 40.
A machine that was 40% idle froze for 0.2% of the time, against 10-13%. That fits a quota which also pays for the host's handling of packets.

So the followers of the two largest domains are nearly full, mostly with packets: 2,600-4,300 a second, one for each keystroke shown and each heartbeat.
Work that runs "in the gaps" then fills the machine, and brings on the freezes. A young collection that takes 0.4 s on an idle core took 10-27 s, and ZGC answers a slow
collection by starting the next one sooner. Where we laid the slow seconds beside the threads, they fell in collections, compactions or compiling on those machines.

## Why it is worse than 0.1.0

Probably gathering. During such a squeeze a queue of 50-100 ms stands for seconds, `GatherLevel` doubles, and typists wait 400-700 ms. 0.1.0 gathered next to nothing on the same
machines, and the final runs' p99 rises with the share that was gathered. **It is not proven.** Four runs began gathering only at 150 ms, gathered at most 0.1%, and had 278-373 ms with the largest domain on two slow machines; a fifth, with Shenandoah, gathered 2% and had 995. But two runs that began
at 50 gathered little and had 276 and 305.

Gathering now needs a queue of 100 ms to begin, and 50 to go on. We proposed 150, but credit keeps an overloaded node's own queue near 200 ms, which left little room. That change has not been run on one-core machines.

## Collectors

On the 36 machines, with the largest domain always on the same three. *Patient* means gathering only from 150 ms, with one or two other changes named in the row.

| Collector | Also | p99 | Pauses on the largest domain | C2's CPU-seconds a node |
|---|---|---|---|---|
| **ZGC** | Two domains profiled | 440 | Under 1 ms | 12.5 |
| ZGC | Patient, a third fewer heartbeats | 278 | Mostly under 5 ms; 122 once | 12.3 |
| G1, 10 ms goal | A fast machine happened to take 4,500 of the clients | 192 | 15-92 ms, 1-3% of the time | 12.7 |
| G1, 10 ms goal | Patient, unpaced writes, no uncommon traps, the probe | 282 | Up to 92 ms | 12.8 |
| G1, 15 MB young, promoted at once | Patient, unpaced writes, the probe | 373 | 11-85 ms, 3-6% of the time | |
| Generational Shenandoah | Patient, unpaced writes, no uncommon traps, the probe | 995 | Mostly under 3 ms | 20.6 |

We expected a small young generation to give G1 pauses of a few milliseconds. Copying 2 MB took 10 ms on these machines.

On one 32-core machine, twelve equal domains at 3,000 keystrokes/s, two for each option:

| | Cores a domain | Longest pause | Largest node, MiB |
|---|---|---|---|
| ZGC, growing from 256 MiB | 1.25, 1.22 | 10 ms | 1,220 |
| **ZGC, touched** | 1.21, 1.22 | 15 ms | 1,266 |
| Shenandoah, generational; and not | 1.19, 1.20; 1.18, 1.20 | 5 ms | 1,835 |
| G1 | 1.13, 1.15 | 28 ms | 1,392 |
| Serial, 32 MB young | 1.14, 1.12 | 39 ms | 1,233 |

No collector is worth more than 7%, and those that save it pause. ZGC stays. Promoting after one collection saved a tenth of the collector's time and was not kept,
since a busy node would promote its unwritten entries. A lower tolerance for spikes, without proactive collections, changed nothing.

## The compiler

A node compiles about 3,000 methods with C2, and was still at it after three minutes. Domains of one run had different options, and each is compared with the same machines in an earlier run.

| Option | C2's CPU-seconds | C2 during the phase | The loop during the phase |
|---|---|---|---|
| As it was | 12 | 2.3% of the core | |
| Thresholds ten times higher | 8 | 2.8% | +29% |
| Less inlining still | 10 | 2.0% | +5% |
| Fewer loop optimisations | 12 | 2.5% | -3% |
| Both, and no uncommon traps | 10 | 1.8% | +12% |
| Thresholds five times lower | 15.5 | 1.3% | -4% |
| **Seventeen times lower** | 15.6 | 1.9% | -9%, on machines that were faster in that run |
| Five times lower, more inlining and escape analysis | 27 | 6.9% | -5% |

The second row shows what lukewarm code costs, so the thresholds went down. On the 32-core machine that saves 2-3%: 1.15 and 1.16 cores a domain before, 1.13 and 1.13 after.
It has a price: in two of the final runs the largest domain's leader was still compiling, with 12-16% of its core.

## Also tried

| Change | Outcome |
|---|---|
| A third as many heartbeats, which are 40% of a follower's frames | 276 ms. The slowest follower stayed full. Not kept, as it slows the finding of failures. |
| That, and 4 ms between writes to the relay and siblings | 305 ms, and 5 ms more at the median. Not kept. |

Not tried: the JDK's ahead-of-time cache, which must be made by the JDK that runs it; writing to many sockets in one call with io_uring, which containers often forbid;
and the parallel collector.

## Run again with the later threshold

a3ebf5e and 0.1.0, on another 36 machines, each node in the same place throughout.

| Code | Seed | p50 | p99 | Longest | Actions gathered | Actions per CPU-second | The largest domain's followers' loops |
|---|---|---|---|---|---|---|---|
| a3ebf5e | 9231 | 104 | 165 | 457 | 0.001% | 270 | 67%, 58% |
| 0.1.0 | 9231 | 109 | 244 | 638 | 0.01% | 251 | |
| a3ebf5e | 9232 | 110 | 301 | 1,855 | 0.18% | 278 | 85%, 84% |
| a3ebf5e | 9233 | 111 | 398 | 1,164 | 1.4% | 286 | 80%, 74% |

The one pair favours the new code, and the other two runs are worse than any of 0.1.0's. Another node led the largest domain in those two. So whether it is still worse is not settled.
