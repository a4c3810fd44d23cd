# One conversation on thirty domains

## The problem

`hot.json` had a p99 of 177-220 ms on one 32-core machine, and with `--rate 5` it fell behind for good.

"Small" runs below have 10 domains and 100 editors at the same total rate, on 10 cores of a busy machine. They are
single runs that differ by 30 ms with the neighbours' work alone. "Full" runs had an idle 32-core machine.

## Wrong guesses

- **Signatures.** We meant to share the checks among a domain's nodes. A leader with a reader already makes them for all
  three. Ed25519 is 10-16% of a leader, and about 5% of the machine.
- **The compiler.** Crowded nodes run C1, which has no SHA intrinsic. Domains of one small run were given different options:

  | Cores of a node that does not lead | 5,000 keystrokes/s, overloaded | 3,000, after 40 s |
  |---|---|---|
  | C1 | 0.25 | 0.20 |
  | C2 | 0.26 | 0.19 |
  | C2 only for documents, segments and hashing | 0.21 | 0.20 |
  | C1 with huge pages | 0.24 | |
  | C1 with the serial collector and huge pages | 0.21, and pauses of up to 96 ms | |

  In full runs the selective C2 saved no CPU and made the warm-up worse. Half of the machine's time is in compiled Java with no
  method above 4%; we take that for cache misses, but had no counters to show it.
- **The load tool's collector.** Lowering its priority and promoting survivors at once gave 176 and 230 ms, against 165 and 214.

One option did matter. At nice 10 on a saturated machine the compiler was still at work after 30 s, so crowded nodes now run it at nice 0.

## Wait in one place

A keystroke waited for the host's round and then for the follower's. Both had gaps of 8-9 ms, so the follower's gap only
added delay. Now the host rests a wide conversation (`Rests`), and a leader may spend two gaps that it did not use.

| Small run | Host's rounds/s | Follower's wait | Cores | p99 |
|---|---|---|---|---|
| Before | 98 | 3.6 ms | 7.4 | 176 ms |
| Host's gap 20 ms; with a profiler | 48 | 1.0 ms | 6.7 | 163 ms |
| `Rests`, on a quieter machine | about 57 | | 6.2 | 130 ms |

The rest is a multiple of the leader's own gap, so it follows the machine and no relay. It was not measured on separate machines.

## Storing the document set the p99

Full runs then had most seconds at 125-145 ms, and still 162-165 and 214-223 over their two phases of 25 s. The bad seconds came about 20 s apart, as
do stores of the document. Each stops a loop, and a keystroke passes five. The gap is now a thousand times what
the last store took, from 20 to 120 s. The price is that a restarted node replays up to two minutes of a hot conversation, and that
its checkpoints are further apart. That price was not measured.

| Full `hot.json`, seeds 101-103 | p50 | p99 |
|---|---|---|
| First minute | 102, 104, 103 | 156, 191, 179: **missed** |
| Second minute | 100, 100, 102 | 133, 137, 140 |

The first minute has spikes of 190-270 ms at seconds 0, 14 and 39 in every run. The first is where the host's first store falls. The others
are not explained; a store, and the store's first flush on all nodes at once, are suspected. Writing a frozen copy off the loop is the real cure for stores. [Both were done later](stalls-in-step.md), and the spikes were mostly something else.

## The collapse at 10,000 keystrokes/s

Cold nodes stall in their first second, and five things then fed the lag.

| Loop | Fix |
|---|---|
| A round of over 26 KB was only announced to 29 members, who pulled it at the pace of bulk. | Small entries are always pushed. |
| Every writer counted as a backlog, paced by delay, which a busy processor also causes. | Each keystroke lets two deltas pass. |
| Each key was a delta, with its hashes, proof, outbox row and answers, however late. | The client's `Throttle`. |
| Gathered deltas made blocks of under 64 entries, whose hashes were not kept: 21% of a node went on decoding them again. | `RecentHashes` goes by bytes. |
| A delta of several operations never started a list of recent inserts, so it read every changed leaf. | It does, and starts its counts from the list. |

With the first three alone a small run still collapsed, at only 350 deltas/s.

A draft could not outlive an update, and in a hot conversation one comes every 20 ms. `UnsentOps` moves it past other writers'
inserts, and a test holds that to pairwise transformation. A fixed wait would slow every fast typist, and a fixed window every long link,
so the throttle compares with the writer's quickest save. In `hot.json` it merged one key in 720,000.

| Full `hot.json --rate 5`, seed 104 | Deltas/s | p50 | p99 | Nodes' cores | Load tool's cores, and its lag at p99 |
|---|---|---|---|---|---|
| First minute | 3,900 | 366 ms | 739 ms | 17.3 | 9.0, 90 ms |
| Second minute | 3,300 | 415 ms | 1,192 ms | 16.5 | 10.0, 179 ms |

It holds, and all is saved 0.3 s after the typing stops. It misses 150 ms by far. The machine is full, and a third of that is
300 clients applying three million edits a second. A shorter run with a profiler had 931 and 1,505 ms.

**The browser's client does not gather.** It stores only sealed deltas, so a draft would be lost with its tab. Browsers typing
at this rate were not tried.

## What it cost: stale returns

`stale.json` on 10 cores of a busy machine, taking turns with 0.1.0. The product here includes the day's other changes.

| | 0.1.0 | Product |
|---|---|---|
| Caught up, s | 3.05, 3.18 | 2.18, 2.87 |
| The worst live or bystander p99 meanwhile, ms | 171, 150 | 403, 362 |
| The load tool's lag at p99, ms | 6, 9 | 56, 42 |

This is a regression, and is not fixed. One run with the pacing and the throttle alone had 253 ms. One with the pacing alone had 246, while a build shared its
cores. The suspect: a backlog is paced in bytes and sliced in deltas, and gathered deltas bring more edits for each.

So 2fd4867 counted slices in operations. On nine separate eight-core machines, three seeds each:

| | Caught up, s | Worst live or bystander p99, ms | The load tool's lag at p99, ms |
|---|---|---|---|
| 0.1.0 | 5.9, 8.3, 4.8 | 700, 781, 466 | 224, 226, 222 |
| Slices in deltas (100be4a) | 5.6, 4.0, 3.7 | 634, 689, 742 | 196, 181, 267 |
| Slices in operations | 5.7, 4.5, 4.9 | 1,126, 905, 1,116 | 403, 286, 330 |

A wrong guess, and it was taken out. The live p99 follows the load tool's lag. Its profile is two thirds the 20 returning clients, parsing and applying
some 50,000 changes each: 5 CPU-seconds, on threads that they share with the live clients. A quicker catch-up would pack that work closer together. Giving a
live viewer that falls far behind a [leap](leaps.md) would remove it, but the load tool's audit needs every version.
