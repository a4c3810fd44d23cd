# A page's hidden cost

## The problem

At full size, clients like browsers took 28.5 cores against 25.0, and 268 s against 26 to connect. [The last look](what-a-page-costs.md) had found presence and inbox news, which explained half of the difference.
It used Java's own profiler, which does not see time in native code.

All figures here are from async-profiler, in a small copy: `giant.json --focus 0 --nodes 0=5 --shards 0=9 --homes 0=6 --node-cores 2 --readers 2 --like-browsers`, with 6,000 more readers on stand-ins and a leader killed.
It has 17,000 pages. The machine was shared, so shares mean more than seconds. **No change below was timed by itself:** each share is what the profile showed before it.

## Once pages are in

| Of the nodes' time | Share | Outcome |
|---|---|---|
| **Reading the clock** | 6.8% | Fixed |
| Presence | 2.1% | Left. It now ranks behind typing. |
| Inbox news | 1.2% | Left |
| Calls and read marks | 0.7% | Left |

Before each task, a loop looks whether a connection that carries heartbeats has gone unread for too long, and that reads the clock. Every connection between two replicas counted as such. Pages' questions connect all pairs,
and the connections stay. So for the rest of the run each task read the clock up to 45 times. Only a shard's two siblings count now.

We had planned to renew presence once for each node. That needs numbered reports in both directions, and leaves the renewals between domains, so it could win about 1%. Longer leases would leave people present for longer than the protocol says.
Having shards skip the news that a gateway keeps back could win less. Neither was built.

## When a node is lost

**Wrong guess:** that the returning pages make their calls again. They do not: their news goes on by its bookmark, and calls were 0.5% of the time in the seconds after the kill.
Presence had 3.4% and news 2.4%. Presence is at its worst on a new leader, which hears of every room at once. It took up to 64 rooms every 5 ms whatever else waited, and looked at each five more times.
It is now background work, and only conversations with other members are looked at again.

## While pages load

A page's 14 calls cost 35 ms there.

| | Share | Change |
|---|---|---|
| The compiler | 19% | |
| Reading tokens and accounts, up to twelve rows a call | 8% | Each shard keeps the last 2,048 (`RecentAccounts`). Every write passes it, so it cannot outlast a revocation. Listening for commands would have missed one that a split had divided. |
| Consensus, mostly barriers | 8% | The barrier of the token's check serves the whole read. Some passed five. |
| Reading the clock | 6% | As above |
| Seeking an account's rows in shards that have none | 4% | None |
| Names, and the inner links | 4% | Below |

**Names** all passed the root's leader, which asked the conversation's shard, and then the peer through its home. Now that shard's own leader asks, as it does for files. A peer allows a domain 100 requests a second, so its home takes half and the hosted shards share the rest.
The old way remains until an upgrade from 0.5.0 is finished.

**Lists** are gathered at any shard but the root, on every node. The profile stays with the root's three nodes: another shard may not yet have a name that a sign-on changed.

## A split repeated entries

We had blamed the change of the gathering shard. The cause was that a split starts its parent afresh on all three nodes, so every copy forgot which pages it had given. That was so for the root in 0.5.0 too, and a system test allowed it.
The pages now belong to the node, and that test allows no repeat. Keeping a walk with its shard, which we had planned, would not have helped.

A second fault: a node answered for earlier pages only if it had all of them. It now gives those that it has, or says that it has none, so the asker can wait 2 s for a slow one in place of 0.5.
Five cases in `GatheredAnswersTest` failed before.

## Not built

- **Fewer calls.** A mark could answer with its entry, and names could come with the participants. That is 4 of 14.
- **Closing the second connection sooner.** It ends after 75 idle seconds, gives way to any socket, and has no share in the profile. Each later call would cost a handshake.
