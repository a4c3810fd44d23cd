# One trunk for each pair of nodes

## The problem

[At full size](full-size-baseline.md) a node sent and got 42,000 packets a second, on machines that drop them past 55,000. Every gateway had a connection to every shard that it used, and every home's leader to every hosted one: 420 sockets a node, most of whose writes carried one or two small messages.

Writes between twelve nodes, counted by the channel that began each, at 28,800 keystrokes a second:

| Shards to gateways | Gateways to shards | Inner links | Raft | Notes to leaders | All | To clients |
|---|---|---|---|---|---|---|
| 26,100 | 16,300 | 9,100 | 8,100 | 6,300 | 66,000 | 119,000 |

## What was built

`network.Trunk` is one more part of the mesh, on the thread that already serves the relay's sockets. Tunnels, inner links and notes hand it their messages, and it writes each other node at most once a turn.
A message that has time leaves with the next write, at the latest 6 ms after the last. Only what may cross the relay causes a write at once.

It lies below `Siblings`, whose promise is unchanged: in order, perhaps lost, with a hint when a connection ends. So sessions, windows, resumes and the order of revocations and updates are as they were, and no format changed.
The simulated network already queued all that one node sends another in one line. `TrunkTest` has the real one.

A node uses the trunk only to those whose reports name format 6, so 0.5.0 gets the connections that it knows, and no code is kept for it. Three nodes use none: they have no tunnels, and were not timed with one.

## Options

One run each, in this order, on a machine of 32 cores. Thrift was forced to spend all of its slack, as it does at full size. `benchmarks/variants/trunk-switches.patch` has the switches.

    jq '.warmup_s = 30 | .domains.accounts = 80000' scenarios/giant.json >g.json
    ./lattice bench g.json --focus 0 --nodes 0=12 --shards 0=9 --homes 0=6 --typists 6 --readers 2 \
      --node-cores 2 --node-jvm=-XX:ActiveProcessorCount=4 --read-copies 0.002

| | Packets to siblings, a node and second | Nodes' cores | Shards' loops; sockets'; the trunk's | A local keystroke's three hops, ms | A peer's two hops, ms |
|---|---|---|---|---|---|
| No trunk. Each tunnel waits by its items, up to 12 ms. | 6,760 | 15.5 | 8.0; 4.7; 0.3 | 11.6 | 2.6 |
| A trunk only for hosted shards' tunnels and notes | 5,530 | 15.4 | 7.6; 4.4; 1.1 | 14.9 | 2.6 |
| **A trunk for all but Raft, calls and homes' notes** | **3,780** | **14.7** | 6.7; 4.2; 1.5 | 13.4 | 4.6 |
| As before | 7,630 | 15.6 | 8.1; 4.9; 0.3 | 6.5 | 2.8 |

The trunks waited up to 8 ms here. The load tool was full in all four, so their p99s say nothing, and the hops are those of the typical traced keystroke. Two runs before these lost half of their time to the host.

So the trunk halves the packets between nodes, saves 6% of the CPU and a sixth of the shards' loops, and costs about a millisecond a hop. It is a loss for a keystroke on idle machines with a good network, and was chosen because the leaders' loops and the packets are what fill first.

The product also has the homes' notes on the trunk. It has kept every promise in one run of twelve nodes, one with an added, a drained and a killed node, and one with nodes of 0.5.0, all on a machine too crowded for timing.

**Making everything wait** was tried first, with writes at least 3 ms apart and turns of 2 ms, at a third of that load. Packets fell from 4,470 to 2,360 and cores from 7.4 to 6.9, but the p99 of `saved` rose from 127 to 150 ms. One run each.

## What was planned, and not built

| Idea | Why not |
|---|---|
| A new protocol between nodes, with integer handles and ready frames | Updates already cross as ready frames. Parsing items and finding their conversation are about 2.5% of a full-size node's Java samples, and it would need both protocols until `finish-upgrade`. |
| A node subscribes once to a conversation | A conversation has about 2.4 viewers among 24 gateways, so two on one node's different gateways are rare. A crowd's update crosses twice in place of once, in one write. |
| Raft on the trunk | A quarter of the writes that are left, by the counts. But each commit would take two hand-overs more, and one held-up thread would start elections in every shard. Not timed. |

## What it costs

- A large document now holds up other shards' keystrokes to that node too, for as long as its window of 2 MiB takes.
- A lost connection ends all tunnels and inner sessions between two nodes, as a lost node always did.
- With two cores the trunk runs on the socket thread, behind its clients.

## The first message after a restart

A part dials another only while it has lately had something to send, and kept messages only for its very first attempt. So the first call that was passed to a restarted node lost its first packet, and got a 503 a second later.
That probably failed `ForwardedHttpApiTest` once, after a case that kills a node; three more runs did not show it. `TrunkTest` has the story, which failed before messages were kept for each fresh attempt.
