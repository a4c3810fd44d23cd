# Links unlike the usual one

## The problem

The link's rules had been shaped by one relay: 1% random loss and bandwidth to spare. So we ran 21 small scenarios that we had
never run, each changing one thing: 4 domains, 580 actions/s, seven cores of a busy machine, one run each. Most held. These did not:

| Relay | p99, ms | Longest, ms | Why |
|---|---|---|---|
| 3 Mbit/s | 2,218 | 3,663 | One copy of each frame fitted and two did not. The losses of the full queue then asked for a third. |
| 10% of frames 150 ms late, 3% lost | 215 | 378 | A frame whose copies were both late counted as delivered. |
| 3% of 500 ms slots lost | 572 | 5,240 | A hole took a listing and a pull. If only a follower node had the conversation open, the pull was a backfill's, with 2 s of patience. |
| 2% of 100 ms slots | 272 | 1,247 | The same, and the third copy left too early to matter. |
| 3% of 30 ms slots | 213 | 900 | |

## What changed

- **The host fills a hole from the pushes that it keeps anyway** for a new leader. That is one round trip instead of two, and no
  block is built. The answer is an empty listing, so an older follower or host needs to know nothing of it.
- A short listing on a steady link counts as live typing. We did not make all short listings urgent: when 150 domains return, nearly every
  pair's listing is short, and the conversations that people wait for would drown.
- A frame that trails its successor by half a round trip counts as lost.
- The third copy leaves after half a round trip, and there can be a fourth. A need for them is remembered for 30 s, since bursts come by the clock.
- `Congestion` asks for one copy while a queue stands. It has a least delay of its own, because the pacer's is forgotten after
  six seconds, and a standing queue then looks like a long link. It goes by when a frame reached the node, not when it was read, or a busy
  leader would give up its redundancy just after a failover.

| The same runs afterwards | p99, ms | Longest, ms | Relay MB, before and after |
|---|---|---|---|
| 3 Mbit/s | 263 | 563 | 50, 43 |
| Late frames | 130 | 287 | 58, 84 |
| 500 ms slots | 532 | 1,102 | 30, 37 |
| 100 ms slots | 223 | 518 | 67, 76 |
| 30 ms slots | 200 | 549 | 79, 75 |
| 10% random loss, which had 119 and 424 | 126 | 284 | 74, 88 |

[The entry on 0.1.0](first-release-on-one-machine.md#other-links-and-audiences) has the runs by turns.

## A wrong guess

We expected about 140 ms with 30 ms slots, since the third copy now outlasts one. But a late frame holds up all the later ones of its conversation,
and one burst in twenty also takes the third copy. That is just enough to set the p99. Carrying each unconfirmed push in the following
frames would cure it, at ten times the bytes on a busy link. It was not built.

Heavy random loss pays 7 ms for the later third copy. Telling bursts from random loss, to time the copies for each, was not tried.
