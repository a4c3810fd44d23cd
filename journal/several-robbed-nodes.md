# Several robbed nodes at once

In [run H](full-size-third-series.md#giant-h-the-last-build-on-robbed-hosts) three of twelve nodes each lost 30-55% of their time for minutes, and the p99 was over 1 s. This replaces the rules of [a-node-at-half-speed](a-node-at-half-speed.md#verdicts-that-went-round).

## Why they kept their work

| Seen in H | Cause | Now |
|---|---|---|
| Node 11 lost 35-64% through all of `peak`. Its clients' `saved` had a median of 341 ms, and it was not called slow. | One node in ten could be away. Node 4 was, and node 10 was remembered for five minutes. | A quarter may be away, and nobody is remembered. |
| Node 10 came back while it lost 39%. | Of two that were away, the higher number returned. | While too many are away, the one that loses least returns. |
| Node 11 had 11,400 clients at the end of `peak`, with two threads waiting for each that ran. | `Balance` went by processor time, by which a robbed node is never overloaded. | A robbed node goes by the clock. So do all while one is slow, since its successors reached 3.1 cores of 4 and shed nobody. |
| It led until 80 s into `peak`, though two shards' threads were 76-79% busy by the clock. | The rule for handing over went by processor time too. | By the clock |
| Node 4 gave it a shard, and an equal part of its clients. | Nobody asked whether a successor was robbed. | A robbed seat is the last resort, clients go where there is room, and no gateway leaves a sound copy for a robbed one. |
| Once it was slow, it shed 85 clients a second, and still had 2,500 after 100 s. | With two away, every other node had 80% of the sockets that it may have, and `Spread` gave no more. We first blamed the load tool. | A node that must be emptied fills others to 88%. |

The worker that held node 11's clients also ran on its machine. No server can mend that part of H's tail.

## When leaving pays

The traced local edits of runs E, G and H, by what their typist's node lost in those five seconds. Nodes that had left are omitted, and so are the seconds after a kill or a lost link.

| Stolen | Samples | `saved`: p50, p90 | Over 250 ms |
|---|---|---|---|
| Under 20% | 50,733 | 46-50, 75-82 | 1% |
| 20-30% | 3,747 | 54, 100 | 2% |
| 30-40% | 2,068 | 65, 145 | 3% |
| 40-50%, and it used under 55% of its cores | 932 | 81, 145 | 2% |
| 40-50%, and it used more | 666 | 96, 424 | 18% |
| 50-60% | 300 | 139, 570 | 25% |

**Losing time hurts little until a thread is full.** In G one node lost 45% for 30 s, and the domain's p99 stayed near 145 ms. The old rule would have moved it, had its one place been free.
So a node now leaves only when a shard's thread has been 75% busy by the clock, or its sockets' threads 85%, for 2 s. A further node waits 6 s, and none leaves unless most others have room.

| Option | Verdict |
|---|---|
| A higher bar for the time lost | `half_speed` measures only 0.25-0.40, since a wait for a core is subtracted, and the old bar of 0.3 was marginal. It is now 0.25. |
| Cores used, over cores left | It predicts harm when a host reports theft, but is under 0.85 for a full node at half speed. |
| No verdict, and only shedding while overloaded | It would leave the node at the edge, with other nodes' gateways on its copies. Kept for those that may not leave. |
| The clock everywhere | [A healthy domain's threads wait for each other](clients-that-stay.md), and that once moved 536,000 clients. |

The last three were weighed by reading. The price is more verdicts. If a host fills each of twelve nodes in turn for 25 s, `SlownessTest` allows 48 an hour, where the old rule had 12. If the nodes keep up, it now has none.

## Measured on one machine

`limits/two-at-half-speed.json`, one run each, by turns on 24 cores: 9a5246fa, and the first version of these rules. That had a bar of 0.3, a shard's thread at 70%, and 10 s for a further node. Times are p99s of `saved` in ms.

| Keystrokes a second | Rules | Healthy | One at half speed: the first 10 s; the next 12 | Two: the first 20 s; the next 12 | Who left | The cores waited for their host |
|---|---|---|---|---|---|---|
| 16,000 | Old | 108 | 168; 203 | 194; 181 | Nobody | 42 s |
| | New | 107 | 128; 118 | 136; 130 | Nobody | 14 s |
| 21,000 | Old | 119 | 241; 158 | 139; 153 | Nobody | 39 s |
| | New | 108 | 170; 159 | **418**; 113 | Both, once the second was slowed | 2 s |

Where nobody left, the difference is the host's and not the rules'. **The one move cost more than it saved within the run:** seven seconds of 300-700 ms, which ended when the second node left.
We took it that the first one's gateways had gone to the second one's copies. So gateways now keep off a robbed copy, a further node waits 6 s, and a shard's thread must be at 75%. That run was not repeated.

With those rules (805d67b9), on five one-core nodes with `--typists 0.4 --readers 0.25`, the slowed node left after about 5 s. `saved` had 134 ms before, 504 in the first 10 s and **129** after. The second kept up at half speed and stayed, at 119.
Another run, on five two-core nodes, had too few cores for the load tool. There a move filled both workers, and the p99 was 1-1.8 s for eight seconds.

## At full size: missed

One run of da6be881, in which hosts took 25-45% from three or four of the nodes' machines at any time. In `peak` partners' readers had 163 ms and `saved` 175, and one node left. There were five verdicts in six and a half minutes.

**The node that then ran at half speed was never called slow, and the p99 stayed at 350-590 ms** against the goal of 250. Three nodes held the places, though all three lost under 20% by its end. The third of them had also kept 10,400 of its clients for a minute, which showed the limit of 80%.
Since c8dfb39c, a node with a thread at 95% takes the place of one that has recovered. Without that condition, the host that fills each node in turn got 132 verdicts an hour. One that swamps each in turn still does.
[The one full-size run](full-size-last-runs.md#j) with that change and the 88% had far worse hosts. The node at half speed was called slow after 29 s, and the p99 was 0.8-1.2 s.

## What stands in the way

- **The floor** is the healthy p99, about 150 ms: eleven nodes carried the giant's peak in G. With two away the busiest had 3.1 of its 4 cores, and the p99 was 200-280 ms. With three away the rest are at 88% of their sockets. A domain on such hosts needs more nodes.
- A leaving node's shards can go only to their two other seats, so its work is not spread evenly.
- The node that led the incident lost 35-40% for 20 s with no thread full, and the incident had 383 ms. By these rules it stays.
