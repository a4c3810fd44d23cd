# The second full runs

One run of each scenario, unchanged, after [rehearsing](rehearsing-the-fleet.md). Both finished and kept every promise. Copies were read in full for 1% of the conversations, and compared by hash for the rest.
The machines were virtual AMD EPYC with 4 GiB a core. Servers and clients used TLS, and all traffic went through a tunnel on the machines' own cores.

## `federation.json`, b5ae801

50,014 keystrokes a second, 600,000 clients, 600 nodes on 696 cores.

| Target | [Before](full-typing-on-the-fleet.md) | Now | |
|---|---|---|---|
| p99 of 150 ms in `peak` | 511 (`saved`) | 171; p50 123 | **Missed** |
| The same in `after` | Not reached | 167 | **Missed** |
| 2 ms of the nodes' CPU a keystroke | | 4.25 | **Missed** |
| No wait over 2 s when the leader is lost | 3.2 s | 1.64 s | Met |
| No leader change without a fault | 13 | None | Met |
| One domain returns within 60 s | Missed | 10.5 s | Met |
| 150 return within 600 s | Not reached | 167 s | Met |
| Meanwhile a p99 of 300 ms for those who never left | Not reached | 635; p50 132 | **Missed** |

No second of `peak` had a p99 under 155 ms, and only one was over 300. So the miss is in the ordinary path, not in stalls. No lighter load was tried on this build.
The load tool's lag had a p99 of 5.7 ms in `peak` and was never over 0.5 s. No machine dropped a UDP packet for lack of buffer, or resent a TCP segment.

### The stages

Means in `peak`, in ms:

| Leader | Versions/s | Loop | Cores | Packet queue | To be ordered | For a round | Commit |
|---|---|---|---|---|---|---|---|
| Domain 0 | 19,000 | 72% | 1.88 | 5.2 | 6.4 | 6.4 | 6.6 |
| Domain 1 | 14,200 | 42% | 1.25 | under 1 | 3.2 | 3.0 | 3.4 |
| Domain 20, the incident's host | 6,800 | 40% | 1.06 | under 1 | 7.5 | 1.7 | 2.7 |
| Domain 30, on shared machines | 6,200 | 41% | 0.85 | 1.7 | 6.8 | 6.4 | 7.1 |
| Domain 100, likewise | 2,300 | 27% | 0.38 | under 1 | 3.6 | 3.4 | 3.9 |

- **The p99.** The relay's two hops take 60-100 ms. No one stage takes the rest: a keystroke waits for a round and its commit at the host, and again at the reader's domain, and each of those four waits has a p99 of 6-24 ms.
  The incident is 59% of the samples, with a p99 of 173 ms against 164 for ordinary writers' readers. We would next shorten the gap between rounds where a commit is slow, and the incident's spacing. Both cost CPU.
- **CPU.** The nodes' processes used 213 cores, and their machines 345 with kernel and tunnel. The median node used 0.31 of a core, so the cost is spread over the small domains.
- **The mass return** waited for domain 0. Its loop was 95% busy for the whole 167 s, while its node used 2.2 of four cores. Its live packets waited 51 ms on average (p99 363) and its unwatched history 28 s. Domain 1's loop was 55% busy.
  Five large leaders asked for gathering in the first minute. Catching up should give way to live packets once the loop is full: the deadline had 430 s to spare.
- **The warm-up had a p99 of 7.5 s.** Only the incident's keystrokes waited, for up to 8.6 s, in the first 12 s. Its host's pace fell to 280 KB/s as the typing began, and the crowd was paced until it had recovered.
  No target covers the warm-up, but a crowd that starts on cold nodes would meet this. It is not fixed.

### Layout

| | Machines | Median busy in `peak` |
|---|---|---|
| Domains 0-4 and 20 | 18 of four cores, one node each, with the shipped options. Domains 0 and 20 were being profiled | 36% |
| The other 582 nodes | 78 of eight cores, with seven or eight nodes each and siblings apart. Each was held to four cores, and told that it had one to three, and 4 GiB for each | 51%, at most 62% |
| Relay | 24 of three cores | 48% |
| Load | 42 of four cores | 63% |

The machines' speeds differed by a factor of 1.9. We timed each for four seconds first, gave the six large domains the quickest 18 of the 60 four-core ones, and put less on slow shared ones. That flatters the result.

## `backfill.json`, 43c6743

| Target | 656e802 | Now | |
|---|---|---|---|
| Caught up within 300 s | 497 s | 246 s | Met |
| `live` p99 of 150 ms | 470 | 364 | **Missed** |
| `returning` p99 of 1 s | 5.2 s | 3.6 s | **Missed** |
| The host's version within 1 s of opening, at p99 | 6.2 s | 5.3 s | **Missed** |

The host had the quickest three of 13 four-core machines, and the other 477 nodes 28 of eight cores. No leader changed from the set-up's first account to the end of the last phase. Seven did in one instant near the end of the final check,
while 115 machines were joining the network. The load tool's lag had a p99 of 0.6 ms, and no packet was dropped or resent.

- **`returning` and the opens** wait only in the first six seconds. The outage lasted 246 s, and its 120,000 keystrokes arrived at once. The host's loop was full, at 15,000-23,000 deltas a second, and urgent packets waited 2.4 s on average.
  An opener's want stands in that line behind its own domain's backlog, because a peer that is just back counts as urgent. That rule protects those who never left, and here it probably costs the openers.
  We would let wants pass submissions. The opens also spend 0.7 s before anything shows, when 1,500 clients connect at once.
- **`live`** is slow throughout: the median second's p99 was 195 ms, and 195 of 247 seconds were over 150. It was 121 in the outage and 166 afterwards. The host's live stages have p99s of 4-17 ms, and those of two live members' leaders at most 21.
  So we infer that the time is between the nodes, behind 59 MB/s of history on a link of 125. Whether in the relay or in the tunnel we did not find. A lower pace is the thing to try, and has 54 s to spend.

## What it cost

About 620 core-hours: 55 for rehearsals, 85 for the backfill and 480 for the federation, of which 120 went on machines that stood idle before it began.
