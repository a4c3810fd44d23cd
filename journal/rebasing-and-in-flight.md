# Rebasing, and deltas in flight

Wave rebases a delta against each concurrent one, and lets a client have one delta in flight. The two
go together: pairwise rebasing is simple only if a delta never builds on an unsaved one. We chose a
[stamped index](stamped-index.md) and any number in flight, and then put each of Wave's choices back
into the running system.

[benchmarks/variants](../benchmarks/variants/README.md) has the commands, the machine and its noise.
Each cell lists three runs in order.

## Pairwise rebasing

`pairwise.patch` rebases with `Transform`, on hosts and followers. It keeps all history in memory,
decoded, and for each writer the entries that it has not seen. Keystrokes in different messages skip
the transform. `Transform` allocates freely, so a tuned one would gain a constant factor. The patch
still stamps items, which pairwise rebasing would not need.

**A stale return** (`stale-return`). A domain comes back with about 1,700 deltas, up to about 8,000
versions behind. Bystanders type in other conversations of the same host.

| | Stamped index | Pairwise |
|---|---|---|
| Caught up, s | 0.66, 0.73, 0.76 | 20.5, 10.3, 19.4 |
| Server CPU until then, s | 1.0, 1.2, 1.2 | 53.3, 30.9, 57.3 |
| Delivered p99 meanwhile, ms | 515, 587, 565 | 15,340, 6,682, 12,821 |
| Bystanders' p99 meanwhile, ms | 126, 111, 108 | 2,788, 1,618, 2,980 |

The product's phase is so short that it holds only some 400 actions, and the load tool itself ran
33-53 ms late at p99. Its own p99s there are rough.

**A busy conversation.** The first two rows are `stale-return` before its outage, the others
`hot-conversation`.

| | Stamped index | Pairwise |
|---|---|---|
| 510 actions/s: delivered p99, ms | 105, 104, 106 | 112, 104, 124 |
| Server CPU in 15 s | 14.8, 14.0, 15.4 | 17.5, 14.8, 16.6 |
| 1,980 actions/s: delivered p99, ms | 144, 106, 103 | No run finished |
| Server CPU in 20 s | 34.7, 35.5, 30.9 | |

At 510 actions/s a delta is some 50 versions behind, and the index gains next to nothing.

At 1,980 no pairwise run gave a report within 130 s; the product took at most 76. In two, edits were
still unsaved 40 s after typing stopped. The other ended in an exception of the load tool. We did not
keep those logs, so the cause is not established. The likely one is feedback: a late host makes each
delta staler, and so dearer.

## One delta in flight

`one-in-flight.patch` makes the Java client wait until all that it last sent is saved, and then send all
that waited. That is Wave's timing. It is not Wave's merging: edits made on different versions stay
separate deltas, and in this conversation nearly all were (9,388 to 9,390 deltas for 9,390 actions). So
it shows the cost in latency, and not what merging would save.

| `busy-conversation`, delivered, ms | Many in flight | One |
|---|---|---|
| Among typists of 6 actions/s: p50 | 49, 49, 50 | 50, 49, 55 |
| p99 | 99, 99, 100 | 102, 100, 120 |
| Among typists of 14 actions/s: p50 | 49, 49, 50 | 73, 75, 83 |
| p99 | 98, 99, 101 | 182, 179, 200 |
| Server CPU in 30 s | 21.8, 22.0, 24.1 | 24.3, 22.3, 26.6 |
| Relay MB | 14.2, 14.2, 14.0 | 13.4, 13.5, 12.5 |

Waiting is free while keys are further apart than a save, about 85 ms here. Once they are closer, a key
waits for up to a whole round trip. Those are also the only keys that merging could save.

## The choice

Both stay. The index catches up 14 to 31 times sooner from an outage of only 12 s, and spares the
bystanders. Many in flight keeps a fast typist's p99 at two hops, where one in flight nearly doubles it.
