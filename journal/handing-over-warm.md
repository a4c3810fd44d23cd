# Handing over warm

## The problem

At [full size](full-size-after-redesigns.md), a planned hand-over cost waits of 4 to 20 s, a killed node 3.7 to 6 s, and the first typing up to 24 s, with elections. One such event spoils a phase's p99.
We meant to prepare each successor with links, keys, credit and relay claims before the old leader let go.

## Where the time went

The fault `step_down` and `limits/hand-over.json` move a home of 160 peers four times among three nodes. So one run has two successors that have never led a home, and two that have.

| A home's hand-over | `delivered` p99 of each second, ms |
|---|---|
| In the simulation, where work is free | The longest wait is 170, against 95 |
| To a node that has led it before | 397, 118, 111; and 356, 109, 116 |
| To one that has not | 1,050, 666, 364, 143; and 1,034, 717, 440, 170 |

**So the protocol costs one round trip of the relay, and cold code the rest.** Preparing links could win back only that round trip, and was not built.
We had blamed deoptimisation. But the cold successor had fewer of those than a warm one. Its code was loaded by the drill of 480 keystrokes, and never optimised. The compilers then took about five CPU-seconds beside the load.

The cold start was not cold code at all: [the heap's growth froze the nodes](heaps-that-grow.md#the-ballast-froze-the-giant).

## Options for cold code

Each row is one hand-over to a cold node, on four nodes of two cores at 5,500 keystrokes/s. The second and third are from one run.

| Option | p99 of each second | Verdict |
|---|---|---|
| The short drill | 1,050, 666, 364, 143 | |
| **A drill of 10,000 edits and 40 hand-overs** (`ShardDrill`) | 394, 175, 129, 111 | Chosen |
| That, and no uncommon traps | 451, 115, 108, 118 | No clear gain, and it [costs 3-4%](stalls-in-step.md) |
| A home on every node | Not timed by itself | It keeps the code warm for nothing, but only where there are that many homes. |
| Profiles from a training run, in the JDK's cache | Not built | Each build and JDK would need a run under real load. |

The drill takes ten CPU-seconds at low priority, once the domain has split and has added nodes, or the node has 200 clients. A drilled node's steady load was the same: 2.53 CPU-seconds in 4 s, against 2.48.
As one play it held nearly 200 MB by its end, so it is now four, and a heap under 1 GiB goes without.

## What else changed

| Seen | Now |
|---|---|
| The killed node led a home and a hosted shard. The shard took a second, so all 160 peers connected twice. | A connection takes on hosted shards as they answer, and keeps the peer's subscription until all have. That replaces holding every packet for half a second. |
| A new home counted a peer's silence from its own start. What hosted shards had pushed during the election was listed, and then pulled. | They send it again unasked. In the simulation the longest wait fell from 620 to 545 ms. |
| A node that lost 32%, and later one that lost 50%, was called slow. Its 12,500 clients moved within 4 s, and a p99 of 200-340 ms became 1.2-3.4 s for 6-8 s. | It sheds 7% a second, the busy first, unless it loses 70% of its time. |
| When a replaced node came back, its shard's gateways could all leave the leader for its cold copy in the same tenth of a second. Readers waited up to 6.5 s just then. | A gateway that could stay leaves a leader within 20 s of a better offer, and a slow node within 5 s. |
| Only one node in ten may be slow, so a second robbed one kept a leader that was out of time. | It hands that shard over, and keeps its clients. |
| An operator's command that met a new leader got 503 after 10 s. | It is repeated once it is surely lost. |

The counters `campaigns`, `hand_overs` and `resignations` now say why a leader changed.

## Not changed

- **The patience with a silent leader.** A leader of over 32 peers already gets 750 ms. With the heap mended, a full-size run of 450 s had no campaign but those of its faults, although hosts took up to half of a machine.
- **A lost copy's gateways all go to the one follower.** The other choice is the leader, and every commit then needs both. In that run they cost the shard's typists about 0.6 s at that follower, and commits of 0.3 s.

## Measured

**No row of this table was run by turns.** The full-size figures are from one run before and one after the heap and the drill changed. The second also had twelve homes for six, so each had half the peers. What the table above lists came later, and no part of it was timed by itself under load.

| Row | Before | After | Goal |
|---|---|---|---|
| The giant's first ten seconds, p99 of the worst | 23.6 s, and elections | 251 ms, and none | 1 s: met. But the verdict "slow" then cost 2 s, as above. |
| The giant, a node steps down from a home and a hosted shard | 4 to 20 s, in an earlier run | The first second's p99 379 ms, and the longest wait of the phase 0.95 s | Met as nearly as one round trip allows |
| The giant, a killed node: the longest `saved` | 6.0 s | 4.9 s | 2 s: **missed** |
| `kill-6-leader`, p99 of each second | 977, 264, 122 | 1,019, 507, 333, on a machine where it was 323 before the kill | Normal within 3 s: met, though normal was poor |
| A kill on four nodes of two cores, the longest `saved` | 1.8 s | 2.1 s, while the load tool lagged by 140 ms | |
| Half speed, from 10 s after | 188 and 486 ms | Not run | 250 ms |

### By turns

c6a4247b against 52b9c640, which has much other work too, three times each on 32 cores. Both scenarios ran at once, on 22 and 10 of them, with warm-ups of 25 and 20 s and 7 s after the kill. The cores waited 188, 44 and 27 s for their host in the earlier build's runs, and 61, 15 and 13 in the later one's.

| ms | Before | After |
|---|---|---|
| `three-lose-one`: the longest `saved`, against a goal of 2,000 | 7,700, 5,949, 8,248 | 7,793, 8,084, 6,180 |
| Its load tool's lag, p99 | 965, 732, 1,037 | 749, 1,151, 586 |
| Its `saved` p99 just before the kill | 118, 120, 121 | **305, 182**, 117 |
| Its `saved` p99 in the warm-up | 10,122, 1,513, 863 | 13,691, 1,303, 1,100 |
| `kill-6-leader`: the longest `saved` | 1,472, 1,504, 1,268 | 1,124, 1,327, 998 |
| Its `delivered` p99 in the third second; and before the kill | 681, 202, 351; 499, 416, 274 | 219, 338, 131; 521, 490, 272 |

**`three-lose-one` is missed, and no better.** Its slowest keystrokes waited in the clients of the one worker that made 12,000 new connections, and few of those had a standby after so short a warm-up.
It was also slower before the kill in two runs of three. We have not found why. With three nodes the long drill begins only when the clients come, so it and the compilers may still have been at work. Beginning it at the split is the first thing to try.

`kill-6-leader` is back to its earlier level within 3 s, but these six cores were nearly full before the kill.

## What stands in the way

**The dead node's own clients.** Every traced `saved` of over 2 s after the giant's kill was of one. A single worker of the load tool, on two cores, made all 12,000 handshakes, and then took 1.1 to 1.5 s to apply what it was sent. The other traced keystrokes waited 1.94 s at most, and those behind a leader whose host took a third of its machine.
So the next run should give that node's clients several workers. Until then we cannot say how much of the 4.9 s is the servers'.

**A warm hand-over still has a p99 of 270 to 470 ms for one second.** About 100 ms of it is the new home's packet queue, as 160 peers subscribe together.
