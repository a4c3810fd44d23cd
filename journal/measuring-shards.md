# Measuring shards, slow disks and distant nodes

## The problem

Every figure so far came from one shard a domain, disks that sync in under a millisecond, and siblings on one machine.
And half of `giant.json`'s typing never leaves its domain, where `delivered` takes no sample: a domain could pass while its own staff waited.

The choices below were reasoned. No alternative was built, and nothing was timed.

## Splitting

The tool splits by an admin call that needs `fault_injection`, since operators must not split yet. It only halves, so equal shards come in powers of two.
A call that fails may still take effect, and a repeat would split again. So the tool looks at the map before each attempt, and fails a set-up that ends with another number of shards.

It splits before the conversations are made, when a fork has little to copy. So a measured run does not show the cost of shedding rows; the `split` fault does.

Leaders are placed last, since set-up can move them, and copying a disk pauses a node. A leader cannot name its successor, so the tool has it step down until the wanted node leads.
The root's leader is left alone, because clients move when it does. The others follow in turn from there.

The `split` fault returns once the split has begun. That lets a `kill` after it land inside the split. Step 3 waits for its end, so one that never ends fails the run.

## A delay between siblings

| Option | Why, or why not |
|---|---|
| A timer in the node's own connection | It fires on the loop, so it is late just when the node is busy. That adds a wait which no wire has, and puts test code in the product. |
| `tc netem` | It needs root, and changes the network for everything else on the machine. |
| **A TCP proxy in the supervisor** | The node is unchanged. It costs two more socket hops and five threads a connection, which no figure counts. A dead node hangs up, where it would refuse. |

To see the proxy's own cost, compare `--sibling-ms 0.001` with no option.

## A slow sync

`--sync-ms` starts the production node through a main class of the tool's, which sleeps after each sync of a log. The store's syncs are left alone, as no commit waits for them.
Each shard's log sleeps by itself. So this is a disk with latency and no queue, and flatters many shards on one slow device.

## Viewers on the typist's domain

They get one figure a phase, `delivered_locally`, taken from the same histories as `delivered`. Adding them to `delivered` would have lowered it, and ended its comparison with earlier runs.
