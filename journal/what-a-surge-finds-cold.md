# What a surge finds cold

This follows [the-first-seconds-of-a-surge](the-first-seconds-of-a-surge.md). In `surge.json` ordinary typists had a p99 of about 1.5 s, against a goal of 1 s.
**We tried four things and shipped none.** Each figure is one run of 7f056a6, and is the `steady` group's p99 unless the table says otherwise.

## More cores

The load tool tells nodes that share a machine that they have one core, so we expected helper threads to cure it. On a quiet 32-core machine, each with another seed:

| Cores that a node is told of | p99, s | Leaders' loops | Followers' loops |
|---|---|---|---|
| 1 | 1.39 | 91-92% | 82% |
| 2 | 1.81, 1.50 | 87-98% | 58-62% |
| 3 | 1.74, 2.16 | 86-92% | 59-63% |
| 4 | 1.76 | 92-95% | 61% |

It is no better. The first four seconds are slow in every run. Afterwards gathering falls until the leader is full again, at about 35,000 deltas a second in all, and each second's p99 stays at 0.6-1.3 s.

## What the first seconds hold

In the first 3 s the clients sent 37,000 deltas a second, and a leader applied 16,000. Gathering for 700 ms would make 14,000, but it comes too late: a new writer hears the level only in an answer.
A leader's turn took up to 84 ms, and a keystroke waited 45-75 ms on average in each of six queues there. The profile was as flat as ever, and the optimising compiler used three quarters as much CPU as the loop.

## Options

On 18 cores, which the run itself fills, with `--typists 0.7`, seed 1203, and the surge cut to 15 or 20 s. So they compare only with rows of the same length.

| Change | Seconds | p99, s | Opens' p99, s |
|---|---|---|---|
| None | 20 | 2.03 | 2.0 |
| **New opens wait:** the conversations in use on a node grow by a factor of e in 1.3 s | 20 | 2.15 | 3.2 |
| **Gather until the loop is not full:** once begun, a queue of 10 ms raises the level, not 50. Hosts' levels also reach clients sooner | 20 | 2.13 | 2.0 |
| None | 15 | 1.84 | 1.5 |
| A second surge on the same nodes, which are then warm | 12 | 1.44 | 0.75 |
| An oracle: the level is 600 ms from the start | 15 | 1.82 | 1.7 |
| The oracle, and **no uncommon traps** (`-XX:PerMethodTrapLimit=0`) | 15 | 1.42 | 1.4 |
| All three, without the oracle | 15 | 1.32 | 2.9 |

The oracle showed that no controller alone can do it. Without traps the slow start lasted about 1.5 s instead of 3, which suggests that a surge's new branches send compiled methods back to the interpreter. We did not count them.

That looked like the answer, and did not survive the whole scenario on 32 cores, where the product has 1.4-1.65 s:

| Seed 1220 | p99, s | The flood's p99, s |
|---|---|---|
| No traps, and gathering until not full | 1.51 | 1.47 |
| All three, with a waiting rule that lets half as many again in at once | 1.59 | 2.35 |

No traps also costs up to 3% of the CPU at the everyday load: among eight equal domains, those with the option used 1.4% and 3.2% more in two runs, with sides swapped. It did nothing for other readers in `arrivals.json`,
though builds ran beside those two runs. Gathering until not full would probably hold the level high while a large domain catches up.

`benchmarks/variants` has both patches, with their tests.

## What we would try next

A new writer that keeps one delta in flight until its first save. That needs no signal, and would cut the first seconds' deltas to under half. It is not built. The browser also lacks
the Java client's rule of gathering while an answer is overdue, so a surge of browsers would be worse than these figures.
