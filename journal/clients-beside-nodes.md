# The load tool's clients beside their nodes

## The questions for the giant

1. In [the baseline](full-size-baseline.md) a hop between two borrowed machines took 3.3 ms, and 17-30 at p99. A keystroke that crosses the relay twice makes eleven.
   Five sixths of a node's packets are its clients'. If those stay on the node's machine, do the other hops get quick enough to judge 150 ms?
2. Do [the scheduler's](one-scheduler.md) waits cost such a keystroke more than they save? Six settings take turns in one run, so all meet the same hosts.

One machine has neither these hops nor the cores.

## What was built

A `load` line of the inventory may name a node's machine, and `Seating` then gives its workers the clients that start at that node. The workers are pinned to the cores that the node does not have.
Those clients no longer cross the network, and the node pays the kernel for their side of each packet too. A client that moves crosses it as before.

## The answer: no

One run on 26 machines with 188 cores, where the baseline had 44 and 280. It kept every promise.

| | Baseline, calm hosts | Clients beside their nodes |
|---|---|---|
| The network's own threads on the nodes' machines, cores | 18.7 | 12.8 |
| Stolen from those machines | 2.6 | 14.6 |
| Ten empty hops: p50, p99, ms | 32; 95 | 40; 66-135 |
| `delivered`: p50, p99 | 108; 188 | 278; 1,278 |

**We guessed wrong.** A hop is slow because each of its threads, in the machine and in its host, must be woken by a host that has other tenants. Fewer packets do not change that.
The arrangement stays because it costs a third less. The run also showed that on such hosts the verdict "slow" passed from node to node every 20-30 s, and that each change handed over leaderships and made typists wait 4-20 s.

What the hops leave, from the baseline's traces. Times are medians in ms, for an edit of the large domain's to a partner's conversation, back on the large domain:

| The relay's set delay | Eleven hops | Two syncs | Waiting for signatures, rounds and tunnels | Work | In all |
|---|---|---|---|---|---|
| 82 | About 36 | About 4 | 19 | About 12 | 153 |

With no wait at all, its median on these machines would be about 134, and ten empty hops add 60 ms more at their p99. The [scheduler's results](one-scheduler.md#by-turns-at-full-size) answer the second question.
