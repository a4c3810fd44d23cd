# Clients' sockets on other threads

## The problem

A node had one thread for its logic and all its clients' sockets, however many cores it found. In a profile of a follower with
10,000 clients, writing frames was a seventh of the loop's Java samples, and as much again was in TLS and the kernel.

## Options

| Option | Outcome |
|---|---|
| Only the system calls and TLS move; queues and counts stay on the loop | Not built. Bytes on their way to the other thread look like bytes that a client has not read, so a crowd would be shed for the node's own delay. |
| One listener for each thread, with `SO_REUSEPORT` | Not built. A second node could then bind the same port without an error. |
| The memory budget stays on the loop, and hears of changes later | Not built. While the loop stalled, unfinished input could use up the direct memory. |
| **A connection lives on one socket thread, and whole messages cross** | Chosen. The budget has a lock, and a socket thread decides whom to shed. |

`Handover` carries tasks each way, with one wake-up a turn. With one core it runs them at once, so there is one code path, and the HTTP and WebSocket tests run both ways.
A client with over 4 KiB waiting for the loop is not read from, and a thread with over 8 MiB waiting stops. With two socket threads, no node stopped in two runs of `OverloadBenchmark` at scale 1.

## What it gains

`surge.json` as in [limits-for-each-turn](limits-for-each-turn.md), with each node pinned to two cores and `-Xms2g`. One run each, of one build.

| | On the loop | One socket thread |
|---|---|---|
| The busiest followers' loops | 68% | 55% |
| The busiest leader's loop | 91% | 87% |
| That leader's wait for a write: mean and p99, ms | 47, 193 | 14, 94 |
| Open: p50 and longest, s | 2.3, 3.1 | 1.9, 2.8 |
| Each second's p99 from the eleventh on, s | 0.7-1.0 | 0.7-0.9 |
| `steady` and `flood` p99, s | 1.6, 2.5 | 2.4, 3.4 |
| All nodes' cores | 13.2 | 13.8 |

So it relieves the nodes that have the clients, for 5% more CPU, and **does not improve this scenario's p99**. That is set in the first seconds by the
leaders, who soon have no clients anyway. Whether the worse p99 is chance, or the crowd getting in sooner, one pair cannot say. More than one socket thread was tested, but not timed.

## Two bad runs

The first run with a thread lost two leaders, 1.6 s into the surge. We think that hundreds of clients passed one barrier and were welcomed in one task, while
followers allow 0.2 s of silence. Each welcome is now a chore, and no later run lost a leader.

The second had a p99 of 10 s, with loops that were *less* busy. Rounds now and then took 150-250 ms to apply. The nodes had 8 GiB, so their heaps grew from 1 GiB to 2 during
the surge, and on a virtual machine the thread that allocates pays for each new page: `perf` had shown 13% of three cores in `ZPhysicalMemoryBacking::commit` in another workload.
The table's runs begin with that heap. **By default a heap still starts at 1 GiB.**

## The floor of a write

`benchmarks/peers/write-floor.c` writes 130 bytes to 4,000 loopback sockets in random order, and does nothing else. On these machines a write took the writer
27, 27 and 23 µs at 10,000, 30,000 and 45,000 a second. Its readers mostly sleep, and waking them is dear. Under `perf`, with the comparison's busier readers and some writes merged,
`send` took 14 µs for each delivery, and 37% of the three nodes' CPU time.

Frames now enter Netty's pipeline below the decoders. Passing those handlers was a quarter of a write's Java samples; the change was not timed alone.
Heartbeats are a fifth of a large follower's frames, mostly the idle clients' 1,000 a second, and were left as they are.
