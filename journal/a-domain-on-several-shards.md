# One domain on several relay shards

## The problem

All of a domain's frames passed one thread of the relay. In the giant that thread used 0.39-0.59 of a core, so 24 nodes at 1.8 times the load would fill it, and a host that steals half of it already does.

## Options

| Option | Why, or why not |
|---|---|
| Place by the pair of domain and sender, and have every node connect to each of its domain's shards | No word between shards. But a node then has several connections to one relay, each of which can fail alone, and `RelayClient`, `Succession` and the status all count one. Not built. |
| Several independent relays | They exist, but each link sends its urgent copies by two of them, so they share little. |
| **Each node connects to any one shard, and shards tell each other the claims** | The node does not change at all, so this works with nodes of 0.5.0. A home's leader sends through its own node's shard, and its peers' frames follow its claim. A node whose shard is down has no relay, and already hands its homes to one that has. |

It is about 90 lines in the relay. A claim reaches the other shards one hop after its own, and frames that were sent meanwhile are lost as any may be.
Frames that nobody claims wait only at the domain's own shard, so a new leader on another shard does not get those of the election.

The load tool and `lattice up` give a domain one shard for each six nodes.
