# A cheaper rig

## The problem

In `giant-federation.json` with `--focus 0`, the rig took 57 cores to load twelve nodes: 38 for stand-ins and 19 for clients.
Its lag set most of the p99. The next full run, on 22fbdbe1, had stand-ins at 37 cores with 62 more waiting, and workers at 35, of which 19 were their collectors.

Unless they say otherwise, the figures are from a slice on 14 cores of a shared virtual machine: 200 domains, a tenth of the partners' conversations and typists,
a twentieth of the staff, TLS, five processes of stand-ins and four workers. It has 4,000 actions a second and 19,000 clients. Each figure is from one run of 20 to 25 s.
Options were compared between processes of one run. Their loads differ, so gains under a tenth are uncertain.

## Stand-ins

A stand-in's thread woke 140 to 200 times a second, for about 100 µs each. The profile is flat: a tenth signatures, a seventh kernel, and no method above 3%.
Half of the wakings were timers that do not depend on load. For one domain, each second:

| Timer | Times | Now |
|---|---|---|
| The log's heartbeat, with no follower to hear it | 19 | 5 |
| `Headroom`, and `Exhaustion`'s thread, for a heap that all share | 10 each | Once for a process |
| `Stalls`, with no other node to compare with | 8 | None |
| Clients' heartbeats; `Pressure`; `Prober` | 10; 7; 5 | Unchanged |
| `Posts`, `Placer`, the leader's health; `Lease` | 4 each; 3 | Unchanged |

| Change | Gain by itself | Kept |
|---|---|---|
| 40 stand-ins on two or four threads | About 28% of the loops | Yes |
| The nodes' smaller compiler, huge pages for code, and uncommon traps allowed | About 14%, mostly the compiler's | Yes |
| Indexing a trickle of texts every 30 s | 4% | Yes, for every domain |
| Shenandoah, whose heap can have huge pages | None seen, and twice the memory | No |
| Not checking signatures | At most 10% | Not tried. It would put a switch in the code that decides trust. |
| Together | About 5.5 cores to 3.9 | |

The 5.5 is put together from two runs, since each changed some of its processes. The relay carried 419,000 to 428,000 frames in every run, so the real domain's load did not change.

Stand-ins that share a thread share its busy figure, and a busy node stretches its rounds. That would make the load lighter. So `Workloads` estimates each one's share from the plan, and a thread is filled to a fifth.

**Roots.** Each of 1,000 stand-ins had all 1,000 roots: 1.2 MB that it parsed at its start, kept, and hashed every 5 s. Each worker read every such file too.
A stand-in now has the roots of its links and of those who type in its conversations. The prepared folder fell from 1.2 GB to 93 MB. The slice is too small to show the CPU.

## Workers

| Change | Result | Kept |
|---|---|---|
| Cursors kept by message, in one array | `limits/hot-4 --focus 0,1 --like-browsers`, three runs of each by turns: 7.0-7.3 cores become 2.9-3.0, and a p99 of 116-129 ms becomes 102. | Yes |
| A crowd's participants packed into one string | By count, 1.7 GB becomes 0.5 in each worker of the full run. | Yes |
| Huge pages for code | 5% | Yes |
| Uncommon traps allowed | 7% | No. [Faults then stall the tool](java-client.md). |
| G1 | 20%, with a pause of 26 ms | No |
| Shenandoah | None | No |

What is left is about 40 µs for each frame sent or received: a fifth kernel, a seventh TLS, and cache misses everywhere, since each frame is for another of thousands of clients. No option halves that.

## Wrong guesses

- I expected huge pages for the heap to matter on a virtual machine. They did not.
- I first sized workers' heaps by their clients, which gave 2.2 GB. The full run's resident sizes showed that more than that was alive. The slice had hidden it: its audience of 1,000 holds a four-hundredth of the participants.
- The collector works without pause once the live heap passes the soft limit, and nothing fails. Look at the report's `gc` column first.

## Real pages

`--pages` drives Chromium from the load tool itself, by six DevTools calls. Playwright would need Node.js and its packages on each machine, or a driver of its own for Java.
Both pages of a pair are on one machine, so one clock times them. They have conversations of their own, since the audit knows every writer of the scenario's by its schedule.

The app applies edits inside a frame's callback, so asking for a frame after the change would add one. The probe resizes a mark instead, which is reported in the frame that shows the change.
With `own/smoke-half-speed.json` on busy cores, the median `drawn` was 15 to 32 ms above the median `delivered`. The two have different mixes of paths.

## Not done

- Set-up took 220 s and the check 148 s in the run on 22fbdbe1, with workers short of heap. Neither has been changed beyond the above. The check asks every domain once for each of 256 buckets.
- Checking four buckets with each round of requests is written, but left out. In its one run the slice's check took 60 s, against 11 to 19 s before. The machine's load was over 200 and the servers had changed too, so it needs runs by turns.
- In that run, the first on the one scheduler, stand-ins took 4.3 cores and the relay carried 404,000 frames, 5% fewer. Whether a shared thread now makes them gather more is open.
- An idle domain of three nodes still wakes for each of the unchanged timers.
