# Why others wait when readers arrive

In `arrivals.json` other readers' p99 rose at each wave, and nobody knew why. On separate machines the crowd of 2,000 took 2.6-3.7 s.
These runs had 22 cores of one machine, without TLS. Builds and tests ran on its other ten, and the nodes' CPU for the same load varied from 5 to 9 cores with them.

## What the profile showed

The rise is one burst of about 0.2 s. It also shows in the second *before* each wave, since keystrokes on their way count where they were typed. A phase is 4 s long, so that is enough to set its p99.

| Burst | Extra CPU-seconds |
|---|---|
| A wave: 600 connections and 1,800 opens | 1.4 in the nodes' loops, 0.9 in their compilers |
| The crowd | 1 in the loops, 1.7 in the compilers, and **7 in the load tool** |

No queue of a node stood out. 24 loops, their compilers and the clients all want a core at once, and a keystroke changes threads about a dozen times. That is our reading, and we did not trace the scheduler.
The first wave is the worst, probably because its code has gone unused since the set-up.

## What changed

- The load tool gives groups that start late their own threads. In the crowd's phase its schedule lag at p99 fell from 25 ms to 1. This corrects the measurement, and makes no server quicker.
- The Java client copies and checks a snapshot's long texts in bulk. Doing it by character was a third of its time.
- An open no longer searches the store for vouchings while the domain has none. That was a fifth of a resume.

The last two were not timed alone. p99 in ms, and the crowd in seconds:

| Code | Seed | Each wave's own | Others: first wave | Waves 2-5 | Sixth, which the crowd ends | The crowd's phase | The crowd is in |
|---|---|---|---|---|---|---|---|
| Before, in the quietest hour | 22 | 130-174 | 130 | 128-141 | 181 | 206 | 0.73 |
| Own threads, on a loaded machine | 22 | 178-330 | 275 | 161-179 | 211 | 174 | 0.98 |
| The same, with a profiler | 22 | 179-241 | 214 | 165-188 | 232 | 162 | 1.01 |
| All three (37ec25d) | 22 | 151-202 | 176 | 137-145 | 205 | 127 | 0.62 |
| | 23 | 141-177 | 169 | 134-149 | 166 | 150.4 | 0.62 |
| | 24 | 152-207 | 183 | 140-151 | 200 | 136 | 0.67 |
| Goal | | 250 | 150 | 150 | 150 | 150 | 1 |

The waves and the crowd meet their goals. Other readers miss theirs at the first wave and as the crowd comes, and are at the limit otherwise.
With 24 nodes on two eight-core machines, TLS and a profiler, the old code's waves had 600-1,030 ms. Those machines missed 150 ms before any wave.

Not built: pacing snapshots, or a lower priority for the crowd's threads. Both would spread the burst over the second that the crowd is allowed, and would help only where clients and servers share cores.
