# A link that keystrokes alone fill

## The problem

In a full run of `giant-federation.json`, the incident (2,000 deltas a second, on 30 domains) stayed behind for three minutes. Its slowest keystrokes waited 21 s to be submitted,
20 to 34 s for a round, and up to 86 s in the history feed, while their shard's loop was half idle. Quiet conversations had a median of 1.6 s.

## A wrong guess

We suspected the backlog's own rules: `Intake`'s slices, `RoundSpacing`, and the feed's fall to paced packets. So we made a backlog in the simulation. 75 people on twelve domains
typed 500 keys a second, and the host's link was spoilt for 15 s.

| For 15 s | A reader was behind by, at the end | It had caught up after |
|---|---|---|
| The link was down | 15 s | 2 s |
| Every frame was 0.2 to 1.4 s late | 3.2 s | 1 to 2 s |
| 2 Mbit/s, at a split host | 14 s | 6 s |

So a backlog drains once there is room. In the full run there was none: the typical crossing took 887 ms, the relay's machines had 28 and 41% of their cores stolen,
and the homes' paces stood below 1 MB/s. The long waits were only where that queue backed up to.

The fault was that nothing made fewer live frames. They are not paced. `Congestion` drops their copies, and after that only credit limits them, at a queue of seconds that every conversation shares.

## Gathering on a full link: taken out again, until it is measured

[gather-on-a-full-link.patch](../benchmarks/variants/gather-on-a-full-link.patch) has it.

While a queue stands on a link, its receiver asks that one peer for `gather_ms`, of about twice the queue. The peer then joins segments, and its clients join keystrokes for that host.
Peers have always obeyed that field, so it needs no upgrade at their end. The request follows the present queue and not `Congestion`'s memory, which lasts up to 160 s and would slow typists for as long.

The same simulation, one run each. The host would send about 24 Mbit/s. Figures are how far a reader on another domain was behind, once a second.

| | 8 Mbit/s, from the third second | Caught up after | 2 Mbit/s, after 15 s | Most packets sent again in a second, at 2 Mbit/s |
|---|---|---|---|---|
| Before | 1.5 to 3.4 s | 3 s, having risen to 4.9 | 14.4 s | 6,032 |
| **Gathering** | **0.22 to 0.42 s** | **1 s** | 12.3 s | 2,034 |
| One repair for each packet that arrives | 1.5 to 3.9 s | 3 s | 11.0 s | 1,261 |
| Both | 0.22 to 0.42 s | 1 s | 7.9 s | 916 |
| Gathering, and two repairs for each | | | 14.3 s | |

The patch's `FullLinkTest` has the case of 8 Mbit/s.

With real processes, `scenarios/own/full-link.json` at 10 Mbit/s just fits its link. There the p99 of `saved` was 184, 403 and 203 ms before, and 197, 203 and 199 after, side by side on a busy machine.
At 6 Mbit/s, which the file now has, it lost both pairs of runs that finished: a p99 of 6.8 and 3.4 s before, and 13.9 and 7.7 s after. That machine was starved, with ten cores' worth of
the nodes' threads waiting, and in the second pair the rig stalled on the new side only. So it proves little, but it is the only evidence from real processes, and the change was taken out.

Next, run that scenario on a quiet machine. In the first pair the feed was the largest wait, so look at whether gathered segments pass `LIVE_SEGMENT_BYTES` and fall to a pace that has collapsed.

It has a price. A path that becomes 40 ms longer looks like a queue for four seconds, and typists may gather meanwhile.

## Repairs that must be earned: not kept

At 2 Mbit/s the relay drops most frames, each loss is repaired in two copies, and the repairs are dropped too. In ten seconds a reader gained about 40 versions.
[earned-repairs.patch](../benchmarks/variants/earned-repairs.patch) lets arrivals earn repairs. With one for each, a link that had recovered repaired no faster than while it was full, and failed to deliver
its losses within 3 s. With two it did, but the reader was as far behind as without the rule. So it saves frames and, as built, no time.

## A window by delay: chosen

The receiver already noticed a standing queue, to ask for one copy. It now says so, and the sender then keeps unacknowledged only what arrives in a round trip without the queue, and 30 ms more (`LiveWindow`).
What waits is joined in the feed, where it shrinks. Repairs go first, in one copy, and within the same window. So nothing is dropped once the first queue has drained.

The simulation above, with one more typist in a small conversation of the same host. The limit comes at once, and holds for 12 s. One seed; ranges are of the last six seconds, in ms.

| Mbit/s | | The crowd's reader is behind by | The other typist's longest wait | Sent again | Normal again after the limit |
|---|---|---|---|---|---|
| 8 | Before | 102-1,282, and up to 2,604 earlier | 100-1,270, and 3,080 earlier | 51 | At once |
| | **Window** | 96-278, from the second second | 150-320 | 55 | At once |
| 4 | Before | 4,562-7,742 | Almost nothing arrived | 33,286 | Over 4 s |
| | **Window** | 260-486 | 430-630 | 75 | At once |
| 2 | Before | 6,486-11,464 | Nothing arrived | 47,066 | Over 4 s |
| | **Window** | 256-2,778 | 1,040-7,940 | 839 | 3 s |

`FullLinkTest`, which has no other typist, once saw 926 ms at 4 Mbit/s. At 8 the old code ended better. After eight bad seconds the crowd had fallen to paced packets, whose queue is 8 ms, and typists had their 100 ms. The window keeps a queue of some 60.

| Also tried | Outcome |
|---|---|
| A queue of 60 ms, or 15 | At 8 Mbit/s the other typist had 210-550 and 150-410. At 4 they were alike. |
| Lowering the credit instead | Not built. A grant cannot be taken back, and idle peers hold 2 MB between them. |
| Calling the link thin, so that a crowd is paced | No change, since the pace was far above what counts as thin. |
| The sender asks for `gather_ms` if 128 ms of queue stand in spite of the window | At 2 Mbit/s the reader stayed 2.3-5 s behind, where it fell behind without end. Nothing at 4. Left out: a stalled machine looks the same, and typists would be throttled. |
| Counting each packet against the window | Alike in the simulation. But a delay that is not ours would shrink it to 512 bytes a round trip, so all that waits goes together when there is any room. |

A split host's shards had up to 512 KiB of room in advance, and went on sending it. Their home now takes that back, and gives 4 KiB at a time. The crowd's reader was behind by, at most:

| Mbit/s | 8 | 6 | 5 | 4 |
|---|---|---|---|---|
| The window alone | 5,602 | 5,572 | 5,438 | 4,684, and the other typist waited 12 s |
| **Room is taken back** | 750 | 816 | 1,658 | 5,160 and rising, and the other typist 6 s |

With 12 KiB it was a little worse at 8, and alike at 4, where joined keystrokes only just fit.

## Repairs and frames at full size: nothing built

The slowest keystrokes of [the baseline](full-size-baseline.md) waited most in `relay, with repairs`, so we meant to repair sooner. Its counters say that repairs were few.

| A second | Live frames | Their further copies | Sent once | Only acknowledging | Packets sent again |
|---|---|---|---|---|---|
| Giant 3, received by its busiest home | 2,300 | 2,359 | 53 | 89 | 5 |
| The federation, all nodes | 216,000 | 215,000 | 18,000 | 29,000 | 989 |

That is one packet in 200 to 700, where a p99 needs one keystroke in 100. So the rest were probably late and not lost, on machines where ten empty hops had a p99 of 95 ms. That is not shown, since a repair also holds up its conversation's later frames.
The stage `late_on_link` and the counter `link_lone_frames` were added to tell. In the next giant's peak, on calmer hosts, the homes' frames were 17-38 ms late at p99, and 0.4% had one copy.
A crossing was then 42-55 ms of the slowest keystrokes, which is about the relay's own delay. After a node's loss, a third of the frames to one home had one copy.

Of the federation's 9.6 frames a keystroke, 8.6 are 4.3 live ones and their copies. [One copy](redundancy.md) doubles the p99, and a keystroke needs a frame to its host and one to each domain that watches.
Acknowledgements are 6%. So only joining, which costs time, would send much fewer.

## Still open

- With a twelfth of the room even joined keystrokes do not fit. The crowd falls to a pace that has collapsed, and only gathering at the clients would help.
- A sudden limit still overfills the relay before the first word of it returns. At 4 Mbit/s that takes six seconds to drain.
- A peer on 0.5.0 never says that its link is full, and does not heed it.
