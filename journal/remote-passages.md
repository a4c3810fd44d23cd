# Sockets that use other nodes' copies

## The problem

A [gateway](the-gateway.md) reached only its own node's copies. With twelve nodes and sixteen shards, a node has a quarter of them.
Each connection also kept a session at the root, and each inbox watcher one at every shard: 150,000 on three copies, and 2.4 million in all.

## What was built

Each socket thread is a part of the mesh. For a shard with no sound copy on its node, its `Finder` asks all three seats, and opens a `Tunnel` to a follower that serves.
The tunnel carries the messages that a local passage does. Unless a figure is given, the rejected options were reasoned about, and not built.

| Question | Answer | Rejected |
|---|---|---|
| A lost packet | It ends the tunnel, and everything resumes. | Sending again. The mesh loses only when a connection fails, and a resume is needed for a dead copy anyway. |
| A silent copy | After 500 ms the others are asked, and it is left only for one that answers. | Dropping it at a timeout. A shard that is slow on all three would be given every resume as well. |
| The node's own copy returns | All sessions go back together, after 3 s. | Using it for new opens only. One writer's deltas would then race each other through two copies. |
| Warm tunnels to all three copies | No. The first question has already opened the connections. | Three times the signs of life, to save one round trip. |
| A full shard | Its deltas are deferred, and its opens wait. | Stopping the thread, as before. |
| A crowd opens one document | A large frame that equals the last crosses once. | A cache at the gateway, which could answer without a barrier. |
| Is the node cut off? | Only if no copy of any shard answers for 300 ms. | Going by one shard's leader, as before. One shard without a majority then warned every client away. |

A client that needs a shard with no majority is still sent away, after 5 s and ten at a time, because this node cannot tell that from a partition. A watcher does not count as needing it.

## Tokens and inbox watchers

A connection keeps one session at *some* shard, chosen by its account, and any session ends it at a revocation.

A shard is given only the addresses that a gateway's clients watch. Every copy lists its last 16,384 changes by log index, and says how far it has told.
So the gateway can ask any other copy, or a split's child, for the rest. A copy that does not reach back so far names all of the account's conversations in the shard.
Sending those watchers away was simpler, but three restarts in one shard would then have disconnected every browser.

News must not follow a revocation, though the copy that has the watcher's session may lag.

| Option | Verdict |
|---|---|
| Each shard keeps each watcher's token | Half a session, 2.4 million times. |
| Shards announce revocations, and the gateway checks again | A token that a lagging copy admits after the announcement is never checked. |
| **News says how many account changes its shard had** | Chosen. The gateway holds it until one of the watcher's own shards has as many, and that shard's `Goodbye` comes first. |

## The roofline

Encoding and decoding were timed as thread time, in turns of 100 messages, twice each on a busy machine.

| Message | Bytes | To send, µs | To receive, µs |
|---|---|---|---|
| A delta | 142 | 0.5 | 0.8-1.0 |
| `Saved` | 85 | 0.2-0.5 | 0.2-0.6 |
| An update, for each gateway with a viewer | 206 | 0.2-0.7 | 0.2-0.8 |

The rest is arithmetic. With viewers at four gateways, a keystroke costs 4-9 µs and 1 KB, so 50,000 a second take under half a core of 48.
The packets cost more than their contents. 24 gateways, 12 remote shards each and 200 rounds a second make 58,000 writes outward, and up to 37,000 inward.
At 14-27 µs a write, and about half as much for the read, that is two to four cores. So a cheaper encoding would gain little.
One tunnel for each node would halve the outward writes, and cost each keystroke two more hand-overs between threads. That [was built later](one-trunk-for-each-pair.md).

## What it costs a client

Six one-core nodes and the load tool shared four cores of a busy machine: five shards, 600 clients like browsers, 330 keystrokes/s. These runs show behaviour, and not capacity.

| `delivered_locally`, ms | p50 | p99 | Longest | Sockets lost, other than by moves |
|---|---|---|---|---|
| Calm | 7 | 32 | 113 | |
| A split, three times | 7-22 | 113-659 | 586-1,257 | None in the run with splits alone |
| A drain, twice | 8-11 | 139, 454 | 440, 1,541 | None in the run with the drain alone |
| A node is killed | 8 | 414 | 631 | About its own |
| A node is paused | 5 | 731 | 2,120 | About its own |

The longest `saved` in the pause was 871 ms. So the 2.1 s is probably an idle reader of the paused node itself, who finds it by its slow heartbeat.

## Checks

`PassageRunTest` has six nodes split, drain and fail, while people type, watch and are revoked. 500 seeds passed.

| Planted | Seeds that caught it, of 20 | Otherwise |
|---|---|---|
| A key goes to the wrong shard | 20 | |
| A new copy does not look back for news | 18 | |
| Late frames of a replaced copy are passed on | 17 | |
| A lost copy's deltas are not deferred | 17 | |
| A tunnel ignores a gap | 10 | |
| A watch counts as told before a copy has looked back for it | 10 | |
| What no copy remembers is not told | 6 | |
| News does not wait for account changes | 0 | A story |
| An open skips its barrier | 0 | A story, written once this had slipped through |
| A parent that has yet to split is used beside its child | 0 | The same |

The zeros need a copy that lags by milliseconds while it still serves. Random faults make a copy stop instead.

A wrong lead: `ManyPeersTest` failed with this change, and we searched the link for a dropped push. The relay had lost both copies, by chance, while the test let nobody ask again.

## Spreading clients over many nodes

`Balance` reads the nodes' reports in place of the root's notes, and weighs a node against the mean. All who give to one node together send what two would, or a new node would get eleven times its handshakes.
Clients try the *next* node when theirs fails, so all went to one neighbour. Each is now told the nodes in an order of its own, which helps older clients too.
Standbys begin at 1,500 clients for each other node, so twelve nodes at the target keep none.

Letting clients follow a `move_to` for an unknown node was our first way to reach a new one. The protocol promises otherwise, and two tests said so. A frame can now carry the list.

## What remains

- A very large document holds up its tunnel's keystrokes while it crosses.
- Since changed: [a page's policy, and an account's limits](users-of-a-grown-domain.md).
- A node's limit on connections allows 48 KiB of heap for each. It has not been tried above 20,000.
