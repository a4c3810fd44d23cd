# Gathering in proportion to the queue

This replaces the rule of [credit-and-pressure](credit-and-pressure.md), and corrects [a-full-link](a-full-link.md).

## The problem

In every [full-size run](full-size-after-redesigns.md) the largest part of the slowest 1% was "in the client: throttled". A node that lost CPU for a few seconds had a queue of 100-150 ms, and typists then waited 200-700.
We logged every sample of every loop, beside a node at half speed and while 60 of 120 domains returned. That showed three faults.

| Fault | Seen |
|---|---|
| The level doubled every 300 ms while any queue of 50 ms stood, whether or not gathering could shorten it. | 700 ms within about a second of a first queue of 200-400 |
| It fell by 40 ms a second while the loop was busy, and background work and waiting for a core counted as busy. | Stand-ins asked for 670-700 ms for three seconds after their queues had gone. |
| The Java client held a key once an answer was 100 ms late. | In the model below, a wait of 180 ms became 289. |

## What gathering can buy

The figure was already a least spacing between a writer's deltas, so a burst's first key never waited. But the load tool's keys are 100-300 ms apart. A spacing of 200 ms saves few deltas, 300 saves a third, and 700 saves 71%.
So **any gathering that helps costs the p99 over 200 ms,** and it pays only against a longer queue that fewer deltas would remove.

## The rule

`GatherLevel` asks for the queue that stands now, plus a memory.

- The queue counts only as fast as the clock runs, so a stall's is mostly gone before it counts. On a loop with room its first 200 ms do not count: they are a disk's or a sibling's.
- The memory grows with the queue's excess, but only while live work keeps the loop 85% busy. It goes as soon as the loop has room.
- Under 200 ms nothing is asked. A node also passes no such figure from a host on to its typists.

The Java client waits for an answer only once it is 300 ms late, or 100 before a writer's first save. The background fills a loop to 75% by the clock, and no longer by processor time, so it gives way when live work waits for a core.

We chose the constants on a throwaway model: one queue, and 100 typists who hear the figure only in answers. It has no credit and no link. These are p99s in ms, for Java clients, with the seconds until all was normal:

| Capacity, as a share of the typing | No gathering by the server | The old rule | The new one |
|---|---|---|---|
| 0.85 for 3 s | 514; 0.3 | 654; 1.0 | 380; 0.1 |
| 0.6 for 3 s | 874; 0.8 | 674; 1.6 | 680; 0.6 |
| Enough, but each commit is 120 ms late for 3 s | 160; 0 | 820; 1.0 | 155; 0 |
| 0.9 for good | 519; 0.4 | 445; 1.3 | 294; 0.1 |
| 0.6 for good | 879; 0.5 | 745; 1.4 | 414; 0.6 |
| 0.33 for good | 1,634; 0.4 | 814; 1.4 | 859; 0.9 |

| Also tried in the model | Outcome |
|---|---|
| The least queue of the last 150-300 ms, in place of a bounded rise | Slower to begin: 1,390-1,540 ms for browsers at 0.33, against 1,130 |
| Allowing for a queue that is falling | No gain |
| Counting all of the queue on a loop with room | A commit that is 300 ms late gave 615 ms, against 334. |

## At full size

One run each of `giant-federation.json`. The last has the new rule, the client's change and the background's, but **also twelve homes in place of six and other changes,** on other hosts. So the gain is not this rule's alone.

| p99, ms | `peak`: `saved` | `tenth-return`: `delivered`, `saved` | Throttling, in that phase's slowest 1% of `delivered` |
|---|---|---|---|
| Run D | 250 | 1,013; 739 | 531, the largest part |
| The same rule, on calmer hosts | 181 | 767; 507 | 77 |
| 5338e26d | 148 | 275; 233 | Not among the two largest |

The real nodes logged four spells of gathering in that whole run, of 1-5 s. Three were at one node. The goal for `tenth-return` is 250, and its groups had 296-312: **missed.** What is left is mostly the gateways of nodes that lose CPU.

Returning peers bring little work. In the middle run they raised the nodes' CPU from 23 to 25 cores, but the time that threads waited for a core from 17 to 28. The root's loop went from 60% busy to 85%, and its links began to wait for room, as below.

## A wrong guess: the first version lost a surge

`surge.json` with 20 s of surge, on 20 cores beside another run, by turns:

| | `delivered`: p50; p99, s | Deltas for 100 keys |
|---|---|---|
| The old rule | 2.8, 2.1, 1.5; 11.0, 10.3, 9.9 | 26-29 |
| The new one, as first built | 3.9, 3.7, 3.5; 19.3, 15.1, 18.4 | 39-43 |

Both were far from the 4-6 s that this scenario once had. The leaders' queues were under 50 ms while keystrokes waited 11 s *to be submitted*, so no rule could see the overload. The old one did better only because it overshot.

**A full loop passed for a full link.** Its turns of 50-190 ms made every frame late, the receiver said that a queue stood, and `LiveWindow` closed. "All that has waited goes together" then held for one millisecond, which is everything in the simulation and very little on a real core.

Now a loop that is 80% busy neither says nor believes that a link is full, and a window that opens stays open for the turn. A full loop also forgets at most 20 ms a second. One run each:

| `delivered`: p50; p99, s | Three domains on 14 cores, 24,000 keys/s | `surge.json` on 32 cores |
|---|---|---|
| The old rule | 1.0; 9.7 | 1.7; 14.4 |
| The new one, as first built | 1.8; 13.5 | |
| A full loop forgets slowly | 1.9; 8.4 | |
| **And both changes to the link** | 0.9; 4.3 | 0.7; 4.4, with the variant below |

The two changes to the link were not timed apart. The surge's goal of 1 s is **missed**: its slowest keystrokes wait for their conversation to open, and at their senders. A domain that is short of both CPU and bandwidth now has only credit to bound the link's queue.

## Not kept: gathering for a loop that never rests

A one-core leader can stay 95-99% busy with a queue of only 45 ms. A keystroke meets that several times, and had a p99 of 750 ms, while nothing was gathered.
[gather-when-never-resting.patch](../benchmarks/variants/gather-when-never-resting.patch) lets the memory creep up in that state, so that gathering begins after about six seconds. We have no pair of runs with and without it, so it is not in the product.

## Three loads at their limits

One run each on a quiet machine of 32 virtual cores, of d399f7c6 with all of the above and that variant. **All are missed.** Times are p99s in ms, of `saved` and `delivered`.

| Load | Goal | Result | What stands in the way |
|---|---|---|---|
| `giant.json --focus 0 --node-cores 5 --typists 12` | 135 | 1,216; 1,161 | Two nodes were full. Of the 15 cores, loops took 5.0, sockets 3.0, **the compilers 2.9,** other threads 1.2 and the collector 0.9. It had 260 [earlier](one-scheduler.md#before-and-after), on 12 cores. |
| The same, `--typists 16` | 150 | 13,066; 9,267, with a median of 556 | All three were full, with 2.6 cores of compiling. The slowest waited 12.7 s in a history feed, which was not diagnosed. |
| `limits/overload-kill`, `later` | 150 | 315; 208 | 11,700 keystrokes a second take 1.93 of the two cores that are left, or 165 µs each. |
| `limits/stairs-6` | 1.8 times three nodes | Both hold 12,000, and neither 16,000. | See below. |

The giant's peak begins 25 s after its load does. Nodes of four cores now [inline more](the-large-domains-cpu.md), which probably keeps the compilers busy for that long. We did not run it without.

In `overload-kill` the leader had kept half of the clients, at 100% beside 75%, since `Spread` took that gap for noise. The leader of two now counts as busier, and the nodes had 98% and 95%.
That is **not shown to shorten the tail**: an earlier build had 180 and 154 on another machine, with 98% and 78%.

| `stairs-6`: `saved` p50, p99 | 12,000/s | 16,000 | 20,000 | 24,000 | 28,000 | Nodes' CPU at 16,000, % |
|---|---|---|---|---|---|---|
| Three nodes | 38, 120 | 84, 274 | 158, 530 | 266, 659 | 310, 776, gathering 40% | 100, 100, 88 |
| Six, one hosted shard, as advised | 35, 119 | 64, 220 | 99, 604 | 141, 490 | 126, 438, gathering 2% | 100, 79, 68, 58, 55, 54 |
| Six, two hosted shards | 28, 125 | 44, 277 | 72, 388 | 156, 764 | 95, 538, gathering 2% | 100, 99, 78, 55, 55, 52 |

Six nodes carry 28,000 with hardly any gathering, where three begin at 20,000. But a leader is full at 16,000 while half of the nodes are half idle, and a second hosted shard only made two such nodes.
Spread evenly, the 4.1 cores that six nodes use at 16,000 would allow about 23,000, or a little more as rounds fill. Next, find what a leader does that a follower could: its clients, and the sessions of other nodes' gateways.

## Not measured

- Real nodes at half speed for 3 s, old rule against new. Three pairs ran on too few cores: both builds had elections and waits of seconds, and the new one, as first built, was slower before any fault (626-989 ms against 263-572).
- `own/giant-overload.json`, `own/full-link.json` on real processes, and the background's change by itself.
