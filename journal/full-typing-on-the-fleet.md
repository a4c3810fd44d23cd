# The full typing on 696 cores

[The earlier run](one-run-at-full-load.md) fell behind at the full typing. This one, of a1a8a7a, kept up: 50,014 keystrokes typed and 50,018 saved a second
through `peak`. **It then missed the deadline of `one-returns` and ended without a report, so its promises were not checked.**
Times are the workers' running figures for `saved`: medians over workers and five-second stretches.

## Placing 600 nodes on 700 cores

| Option | For | Against |
|---|---|---|
| A machine for each node | What the scenario describes | Above 256 machines the rented network delays first packets |
| Shared machines, each node pinned to its own core | Strict | A leader's loop was up to twice as busy as a follower's, and nobody knows beforehand who will lead |
| Shared machines, each node told its size and allowed any of four cores | Leaders borrow from followers | A one-core node is flattered |

We took the third for 582 nodes, on 78 machines of eight cores. Domains 0-4 and the incident's host had four-core machines of their own.
The shared machines were 51% busy, so three quarters of them would probably have done. The other options were not run.

## What it found

| Seen | Cause | How we knew |
|---|---|---|
| A p99 of 511 ms, with a p50 of 127 | Domain 0's leader asked for 275-700 ms of gathering | `gather_ms` was 0 on the five other leaders that we read. Its own queues held work for only 7-11 ms |
| The p99 fell to about 200 ms now and then, and jumped back | One hiccup raises the level, and it fell by 45 ms a second, because the loop stayed 80-90% busy even at 600 ms | Six readings after a profile dump of ours had caused such a hiccup |
| 4,237 copies behind at the deadline | The incident's host starved its unwatched conversations | All 38 examples were that host's, mostly at domains that never left. It sent 26 MB/s against a pace of 23.6, and `wait_to_send_bulk` averaged 10-15 s |
| 13 domains changed leader without a fault | Not found | All were on shared machines. None was in `peak` |
| `saved` took 3.2 s when the leader was killed | Not found | A sibling led after 0.6 s |

c5acf38 and c92cb64 answer the first three. Neither has run at this size.

## What we got wrong

- `wait_to_send_bulk` showed the starvation eight minutes before the deadline. We suspected the stopwatch, and looked only at latency, which unwatched conversations do not affect.
- We took it that a missed deadline would fail the run at its end. But the next phase's fill stopped at any earlier problem, and took the report, the
  stage times and the open recordings with it: 280 core-hours left only logs. Now only a filler's own problem ends a run under load. Our rehearsal had passed, so it never took that path.
  Rehearse a failure too.
- Set-up cost 55 core-hours. For half of it the whole fleet waited for domain 0's history, which 64 fillers write at about 2,400 deltas a second.

We could not pay for a second run.

## The backfill

`backfill.json` ran on 656e802, with the host on four-core machines and 477 nodes on 240 cores. It kept every promise and **missed all four targets**.

| | 69a23e1, on other machines | 656e802 | Target |
|---|---|---|---|
| Caught up | 324 s | 497 s | 300 s |
| `live` p99 | 1.1 s | 470 ms | 150 ms |
| `returning` p99 | 5.9 s | 5.2 s | 1 s |
| From opening to holding the host's version, p99 | | 6.2 s | 1 s |

- **The catch-up got slower.** The host's loop was 65% busy, and it sent 31 MB/s through a link of 125. Its pace stood at 98 MB/s in set-up and at 11-18 late in the backfill.
  We did not find what cut it. One receivers' machine lost 28% of its processors to its host, and the leader's 8%, which the pace may take for a queue.
  Try a pace that needs most peers to agree before it falls, on a run in which a few receivers stall.
- **The waits of seconds are all in the first 11 s.** The fill stretched the outage to 391 s, and that backlog of keystrokes arrived at once: `wait_to_be_ordered` had a p99 of 13.7 s.
  The median second's p99 was 132 ms.
- In set-up the host changed leader four times, while it created conversations of 151 members. We did not find why.
