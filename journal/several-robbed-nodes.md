# Several robbed nodes at once

In [run H](full-size-third-series.md#giant-h-the-last-build-on-robbed-hosts) three of twelve nodes each lost 30-55% of their time for minutes, and the p99 was over 1 s. This replaces the rules of [a-node-at-half-speed](a-node-at-half-speed.md#verdicts-that-went-round).

## Why they kept their work

| Seen in H | Cause | Now |
|---|---|---|
| Node 11 lost 35-64% through all of `peak`. Its clients' `saved` had a median of 341 ms, and it was not called slow. | One node in ten could be away. Node 4 was, and node 10 was remembered for five minutes. | A quarter may be away, and nobody is remembered. |
| Node 10 came back while it lost 39%. | Of two that were away, the higher number returned. | Only those beyond the quarter do. |
| Node 11 had 11,400 clients at the end of `peak`, with two threads waiting for each that ran. | `Balance` went by processor time, by which a robbed node is never overloaded. | A robbed node goes by the clock. So do all while one is slow, since its successors reached 3.1 cores of 4 and shed nobody. |
| It led until 80 s into `peak`, though two shards' threads were 76-79% busy by the clock. | The rule for handing over went by processor time too. | By the clock |
| Node 4 gave it a shard, and an equal part of its clients. | Nobody asked whether a successor was robbed. | A robbed seat is the last resort, clients go where there is room, and no gateway leaves a sound copy for a robbed one. |
| Once it was slow, it shed 85 clients a second, for the 150-700 that it asked. | Probably the rig: the worker that held them shared its machine. | Unchanged. **No server can mend that part of H's tail.** |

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
