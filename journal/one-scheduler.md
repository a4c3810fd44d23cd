# One scheduler for each loop

## The problem

At full size a keystroke that never left the domain typically took over 100 ms, while nearly half of the nodes' cores were idle. Four rules each stretched a wait by the time that its thread *had work*,
which includes waiting for a core and background work. Their limits summed to 82 ms. Twelve kinds of background work each had a share of their own, 2.6 threads in all for one shard, so an audit could lengthen the rounds.

## Seeing the waiting on 14 cores

Tell the nodes that they have four cores, and give them two, as a host that steals does:

    jq '.warmup_s = 30 | .domains.accounts = 60000' scenarios/giant.json >g.json
    ./lattice bench g.json --focus 0 --node-cores 2 --node-jvm=-XX:ActiveProcessorCount=4 \
      --shards 0=3 --homes 0=2 --typists 3 --readers 2 --read-copies 0.002

Before this change, `benchmarks/threads.py` showed the loops and socket threads of a node running 1.1-1.3 cores and waiting for 3.3-4.1. A local keystroke had a median of 197 and 72 ms in two periods, in which the host also stole.
With three cores a node and `--typists 4`, the nodes were at ease and the load tool was full, which looks the same in the totals. Read `schedule lag` first.

## What was built

| Part | Job |
|---|---|
| `Agenda` | Does a loop's queued work in slices of 0.8 ms, by `Rank`. Input, timers and tasks, which carry consensus, come between slices. Work that can wait runs after the turn's writes, and all of it together fills the loop to 75%. On a full loop each rank has a least share: a tenth for the background. |
| `Slack` | The one table of how long an update may wait, and where. |
| `Thrift` | How much of that a loop spends: none while live work has under 10% of a core, and all from 60%. It goes by processor time, of the loop or of its node's loops together. |
| The turn | A busy loop starts its turns up to 2 ms apart, and sleeps between them, so nobody has to wake it. |

`Lingering`, `Outflow`'s rests and paces, the tunnels' own measure of load, the rounds' stretch, `LiveWork`'s slices and the twelve shares are gone. It is still about 200 lines more than it replaces, which we had not meant.

## What each part gains

Switches changed every 5 to 7 s within a run, so each figure is one period. The compilers were still at work in the first ones.

**Twelve nodes of two cores**, told that they have four, on one machine of 32: nine hosted shards, six homes and 19,200 keystrokes/s. One run, whose cores waited 20 s for their host. Rounds were 10 ms at most.

| Each on top of the last | Nodes' cores | Rounds/s | p99 `delivered`, ms |
|---|---|---|---|
| Slack by each loop's own share, from 20 to 50% | 15.5 | 2,560 | 244 |
| From 5 to 25% | 14.2 | 1,680 | 120 |
| Turns 1 ms apart | 13.9 | 1,690 | 122 |
| 2 ms apart | 12.7 | 1,870 | 115 |
| Rounds of 20 ms, tunnels of 12 | 11.0 | 1,130 | 124 |

The first row was a wrong guess. Nine light threads that together fill the cores each think themselves idle, which is why `Thrift` looks at the whole node.

**`everyday.json`** with three real domains on one-core nodes, in periods of one run:

| | Rounds/s | Nodes' cores | p99 `delivered`, ms |
|---|---|---|---|
| Early packets do not wait, two periods | 595, 592 | 3.08, 2.93 | 111, 108 |
| [They do](early-packets-wait.md), two periods | 445, 455 | 2.84, 2.69 | 113, 108 |

## Before and after

By turns, on a machine that ran nothing else: `giant.json --focus 0 --node-cores 5 --typists 12`, at 0165a999 and 392eed8f. **The goal of 135 ms is missed.** The host took unequal time from the two sides, so the gain is uncertain.

| Build | Its cores waited for the host, s | p50, p99 `saved` | p99 `delivered` | Nodes' cores | Writes/s, a node |
|---|---|---|---|---|---|
| Before | 103 | 143, 450 | 388 | 12.6 | 41,000 |
| After | 3 | 61, 260 | 238 | 12.2 | 57,000 |
| Before | 197 | 206, 857 | 824 | 12.0 | 37,000 |
| After | 1 | 66, 262 | 241 | 11.9 | 57,000 |
| Before | 30 | 113, 442 | 437 | 12.6 | 45,000 |
| After | 1,004 | 603, 1,955 | 4,347 | 8.6 | 24,000 |

The nodes still use four of their five cores. A local update now waits 20 ms for its write, where it waited 60, and that costs a quarter more writes. Where no tunnel takes its part, a longer wait is the first thing to try.

The command for 14 cores, twice each beside other work, took 4.4-4.6 cores before and 4.1-4.2 after. Its p99 was 180-220 ms before, and after it 116 in one run and 220-273 in the other, whose load tool lagged by up to 56 ms.
`everyday.json` on one-core nodes, once each, had 3.0-3.5 cores and 115-141 ms before, and 2.8-3.3 and 111-118 after. That includes [signing at once](signing-at-once.md).

## By turns at full size

The giant was slower with the scheduler than without, on hosts that also stole more. So six settings took turns of 10 s in one run, four times each (`benchmarks/variants/waits-by-turns.patch`).
The hosts stole 28 of the run's 188 cores, and [slow nodes handed over](clients-beside-nodes.md) in step with the settings, so only the stages' medians and the CPU can be compared.

| Turn, round, local round, ms | A slow commit lengthens the round | Nodes' cores | A home's wait for a round; its commit | The incident's wait for a round | A local edit's |
|---|---|---|---|---|---|
| 2, 15, 15, as first built | Yes | 25.9 | 3.7; 16.2 | 21.7 | 7.3 |
| 0, 5, 5, about the baseline | Yes | 26.8 | 4.1; 13.1 | 20.2 | 5.9 |
| 2, 5, 15 | No | 27.9 | 3.2; 15.2 | 11.4 | 2.6 |
| 1, 5, 15 | No | 28.3 | 1.7; 14.9 | 12.0 | 2.9 |
| **1, 8, 15** | No | 27.1 | 2.9; 15.2 | 11.2 | 4.1 |
| 0, 5, 15 | No | 27.1 | 1.3; 13.7 | 10.4 | 2.9 |

Long rounds and turns together saved 4-8% of the CPU, and cost a crossing edit 5 ms at each commit and the incident 10 more. We had expected three times the saving from the runs on one machine.
A commit between these machines is slow for their network's sake, which is no reason for fewer rounds, and the incident's spacing multiplied that by three.

So a round now has two deadlines. An edit that another domain waits for gets 8 ms at most, and 15 in a conversation of many domains. One that stays in its domain gets 20. Turns are 1 ms apart.

## What was meant to go, and stays

- **Early packets still wait.** That saves 8% for about a millisecond, and is the one wait that knows its update's true deadline.
- **A slow commit still lengthens the round,** up to its 8 ms, for nodes that share their cores with others.
- **`RoundSpacing`** was not timed again. Without it, a conversation of 250 domains would send three times the frames.
- **A deadline is not carried with its update.** The nodes' clocks disagree, and a copy may not know how long a gateway waited. So each place has a fixed part of it.

## Shards and sockets on the same threads

This was built as a trial, and is not in the product: `benchmarks/variants/mixed-lanes.patch`, which applies to 392eed8f. With one thread for each core, shards and connections were dealt in turn. One run each of the command above, with a true count of cores for the second:

| 14,300 keystrokes/s on three nodes of two cores | Nodes' cores | Waiting for a core, a node | Rounds/s | p99 `delivered`, ms |
|---|---|---|---|---|
| A thread for each shard, the last of five periods | 4.6 | 1.4-3.1 | 670 | 120 |
| Two threads for all | 4.0 | 0.1-0.2 | 470 | 133 |

About a third of that difference is the rounds, by their usual cost. With turns and rounds alike, on the twelve nodes, it was 12.2 cores against 12.7, in runs of which the first lost more to its host. Three threads on two cores were no better than nine.

It lost for now because nothing could correct its placing. Clients connect before they type, leaderships move, and neither a connection nor a shard can change threads. A leader that needs 65% of a core would share it with a fifth of the clients.
A long step or a hung read would also silence those clients, and a shard on the root's thread the whole node. With a thread each, the kernel places by measured time, and none of that can happen.

## What it uncovered

Urgent history now always goes before bulk. That made `BulkBesideTypingTest` fail, with a p99 of 375 ms on a link of 3 Mbit/s. The cause was older: one report after a silence raised the pace by 60%, and the next came half a second later.

| p99 of typing beside a backfill, ms | Seeds | Over 250 |
|---|---|---|
| The old order | 185-710 | 8 of 24 |
| The new order | 175-440 | 21 of 24 |
| No growth after a long silence | 175-615 | 3 of 12 |
| A report counts for half a round trip at most | 175-315 | 3 of 12 |
| **For a quarter** | 175-235 | 0 of 12 |
