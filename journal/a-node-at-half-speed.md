# A node at half speed

## The problem

In the full-size runs, hosts took 3 to 10% of the time from most machines, and 40 to 50% from a fifth of them, for a minute at a time. No such node was called [slow](slow-nodes.md).
Only stalls of 40 ms counted, and none at all on a node that used 35% of its cores. After a node's loss, `LeaderPlan` also moved two healthy homes to even out the counts, and each move made 160 peers connect again.

## The fault

`half_speed` stops and continues the process in random turns of 4 to 24 ms. It needs no privilege and no cores of its own, unlike a cgroup or a real-time thread that spins.
It differs from a host in stopping all cores at once, and in that Linux does not count the time as stolen.

## What is measured

| Option | Verdict |
|---|---|
| Shorter stalls of the loop | Twenty threads on four cores make those by themselves. |
| **Stolen ticks, over the ticks for which the cores had work** | Chosen. In the full run it was 0.39 to 0.45 on the three worst nodes, and 0.03 to 0.22 on the other nine. Not every host reports it. |
| **A sleeping thread's lateness, less its wait for a core** | Chosen too. The node's own load only makes it wait for a core, which Linux counts for each thread. It wakes 20 times a second. |

The first was weighed by reading. The larger of the other two counts, whatever the node's load. The margin over most other nodes fell from 3 to 2.5, since 3 would barely have told the worst of those twelve.

## What went wrong

The first version broke a full-size run. During set-up, in a nearly idle domain, nine of twelve nodes were called slow within two minutes, at 24 to 46%, and five at once. Placement never settled, since that waited for every node to be fit to lead.
I had calibrated on loaded nodes only. On an idle guest, the wait to be woken is most of the time that it wants, and probably makes the sleeper late too. We did not tell the two apart.

Now stolen ticks count against at least two cores, a node must use 15% of its cores to leave, and only the worst one, or one in ten, may be away for this reason. A slow node no longer keeps a domain from being settled.
The price is that three robbed nodes of twelve, as in the full run, lose only one. This version has run only in unit tests.

## Verdicts that went round

In a later run the hosts took 15 to 45% from most machines. The verdict moved to another node every 20 to 30 s, since a node that had left was idle, seemed well after 10 s, and so made way for the next. Each change handed over three to six shards, with waits of 4 to 20 s.

Now a node leaves only if it uses 70% of the time that is left to it, in its cores or in one shard's thread. Below that, the table above shows that staying is cheaper. It then stays away for two minutes, and no other leaves within five minutes of that.
`SlownessTest` robs twelve nodes in turn for twenty minutes, and allows four verdicts. This has not run at full size.

## Homes

A home in use moves for evenness only within two minutes of a split or a move, or off a node that is 80% full. Never moving it was simpler, but a new home is led where its parent was, so splitting under load would gain nothing.
A quiet one still moves, which undoes the crowding after a restart. A slow node hands each shard to the seat that leads fewest homes.

## Measured

`giant.json` with a quarter of its conversations, `--focus 0 --nodes 0=4 --shards 0=3 --homes 0=2 --node-cores 2 --readers 0.5`: 4,800 keystrokes a second. The root's leader ran at half speed.
One run of each, before stolen ticks were added and with the margin at 3. The p99s are in ms.

| | Before: `saved`, `delivered` | After |
|---|---|---|
| Healthy | 108, 106 | 108, 105 |
| The first 10 s | 160, 144 | 165, 237 |
| The next 20 s | 159, 147 | 108, 105 |

Leaving has a price: the hand-overs and the 1,230 clients who moved made the first 10 s worse. On a nearly idle domain the verdict came after 5.5 s, which the 15% may now prevent.

## Limits

- Real stolen time under load has been tried only as recorded figures, in `AbsenceTest`. `own/giant-federation-half-speed.json` has not been run.
- The rule for homes is tested only in `PlansEndTest`'s model.
- A slow node gives up all its work, though it could do half. If the others are nearly full, that overloads them.
