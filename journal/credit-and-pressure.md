# Credit, and gathering under pressure

## The problem

`surge.json` offers four domains 61,000 keystrokes a second for 30 s. Ordinary typists waited 36-42 s, and recovery took another 19-24 s.
A delta costs nearly the same whatever its size, so a domain that cannot take 61,000 deltas can take the same text in 18,000.

## Two mechanisms

**Credit** (`Credit`): a receiver grants bytes, a few round trips' worth of what it has lately handled. What does not fit waits at the sender, where it merges.
One shared credit was our first attempt. A paste then blocked keystrokes, so each kind of traffic has its own.

**Pressure** (`Pressure`, `GatherLevel`): a node with a lasting queue tells its clients and peers a time, up to 700 ms, for which to gather keystrokes.

## What each gains by itself

Seed 911, three nodes on each of four 8-core virtual machines, one run each, at 299766b with one line changed:

| | Deltas | `steady` p50, p99 | `flood` p99 | Recovery | p99 after |
|---|---|---|---|---|---|
| Credit alone | 1,226,000 | 5.4, 40.9 s | 41.0 s | 30.5 s | 116 ms |
| Pressure alone (a window of 8 MiB) | 553,000 | 0.78, 4.7 s | 5.4 s | 5.3 s | 241 ms |
| Both | 614,000 | 0.56, 4.1 s | 5.3 s | 3.7 s | 111 ms |

**We expected credit to be the cure, and it is not.** It moves the queue to the sender, but each keystroke is still a delta that the host must order.
Nearly all of the gain is from making fewer deltas. Credit bounds a receiver's memory, and may shorten the recovery; that difference is about the machines' noise.

## When to gather

| Rule | How it failed |
|---|---|
| Rise by half on each sample with a queue of 50 ms, and fall by 1-25 ms a sample | In the full federation one stall took the largest domain to 700 ms. Its loop stayed 80-90% busy, so the level fell by 45 ms a second. The p99 of saving was 195-235 ms while the level was 0, and 330-750 for the other six sevenths of the time. |
| Fall quickly, except below a level at which a queue came back | On 36 one-core machines `everyday.json` had a p99 of 617 and 717 ms, against the old design's 216-277. The loops were 60% busy. Stalls of the collector and the host came often enough to look like relapses. |
| **Also rise only once a queue has lasted 300 ms** | Chosen. A stall's queue drains by itself, and gathering cannot shorten it. It delays the answer to a real surge by 300 ms. |

With the last rule that p99 was 323 ms, against 201 for the old design on the same machines, one run each. Hardly anything was gathered in it, so that gap has another cause.
The busiest followers' collectors ran for 25 s of the 60.

The Java client at first sent its gathered edits before each cursor, so a program that showed its cursor never gathered. The cursor now waits for them.

Neither failure showed on machines with cores to spare, where we had developed the rule.

## What is left: the first ten seconds

From about the twelfth second on, the p50 is about 0.5 s and the p99 0.8-1.0 s. Before that 10,000 clients connect, open and type at once, on cold code,
and the p99 of the whole phase is set there. The stages showed urgent history waiting up to 5 s. One run each, same seed:

| Change | Urgent history's p99, worst leader | `steady` p99 | Kept |
|---|---|---|---|
| None | 4.9 s | 4.1 s | |
| Urgent packets get up to half of a full loop's time, instead of 2 ms a turn | 3.1 s | 3.2 s | Yes |
| Also send short runs from the store without pacing | 0.3 s | 4.7 s | No |
| Also ignore an overloaded peer's reports of delay | 0.9 s | 5.0 s | No |
| None, but heaps of 1 GiB touched at the start, as a node on its own machine has | 4.8 s | 2.1 s | The tool starts nodes that share a machine at 256 MiB |

With the final rule for gathering, seeds 911-913 gave `steady` p99s of 5.5, 5.9 and 5.3 s, recoveries of 5.2-6.0 s, and one leader change. So waiting 300 ms may cost a surge about a second.

Removing the largest measured wait gained nothing, and the stages that remain do not add up to the 10 s between a submission and its saving.
Our next guess, untested: a follower parks a live segment behind a bulk packet for the same conversation, and a full loop is slow to handle bulk.

## A split domain asks each peer only for its own shards

A home asked every peer for the most that any hosted shard wanted. In a run of the giant on robbed hosts, one slow node thus had all 1,000 peers gather for 400 ms or more: the median `delivered` was 457 ms, hosts held their pushes for 23, and nine frames in ten went in one copy.
A link carries one figure, and a peer cannot tell shards apart. So the home now weights each shard's figure by its part of that peer's last ten or so submissions. A crowded conversation's shard is still relieved by its editors' domains,
and an ordinary hosted shard by the domain's own typists, who make most of its work. A figure for each conversation would be exact, but needs a new field between domains and between siblings. `FullShardTest` has the story. It was not timed by itself.
