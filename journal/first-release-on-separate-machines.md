# Release 0.1.0 on separate machines

The runs that led up to 5a9cb20, each with its commit. [docs/performance.md](../docs/performance.md) has the present figures.

Lattice has run the target's 200 domains, 2 million accounts, 500,000 conversations and 600,000 clients through all its faults with
**half of its typing: 25,000 keystrokes/s, at a p99 of 285 ms against a target of 150.** With a fifth, the p99 was 185 ms.
**The full 50,000 does not hold:** the largest domain's leader falls behind, although it has spare cores.
A hot conversation on 90 one-core machines has a p99 of 122-133 ms. 150 domains that each lack 50,000 conversations catch up in 324 s from a
four-core host. No finished run lost, repeated or reordered anything.

## Machines and method

The machines are virtual, with AMD EPYC processors, 4 GiB a core and TLS on every connection. Each figure is from
one run, with the scenario's own seed, made as [the load tool's page](../docs/load-tool.md#across-machines) describes.
Times are from keystroke to a screen on another domain.

- Only some nodes had a one-core machine of their own. Each run says which.
- Traffic between these machines goes through a tunnel that runs on the node's own cores, and takes
  20-35% of a busy one. A real network is cheaper. Processors can differ by a factor of two between machines,
  and over time: one build on one set of machines used 8.7 cores, and 70 minutes later 15.5.
- A machine's host can take its processors away. In the largest runs it took 2-3% of the median machine and 25-36% of the worst.
- Except in `hot.json`, followers' copies were read in full for 0.2-2% of the conversations, and compared by
  history hash for the rest.

## The full federation

`federation.json`, with every phase at its full length:

| | `--typists 0.5` | `--typists 0.2` | Target |
|---|---|---|---|
| Commit | 5647dac ¹ | e76b2a4 | |
| Keystrokes/s | 25,000 | 10,000 | 50,000: **missed** |
| `peak`: p50, p99, p99.9, ms | 164, **285**, 446 | 116, **185**, 234 | p99 150: **missed** |
| `after`: the same | 176, **292**, 508 | 113, **185**, 249 | p99 150: **missed** |
| The incident's leader is killed: longest wait | 2.8 s; 4.8 s for `saved` | 4.6 s | 5 s |
| p99 while that node is rebuilt from an empty disk | 476 ms | 271 ms | |
| A domain returns after 30 s: caught up | 18 s | 9.6 s | 60 s |
| 150 domains return after 60 s: caught up | 139 s | 71 s | 600 s |
| p99 of keystrokes typed meanwhile | 9.3 s | 3.0 s | |
| Largest node | 3,558 MiB | 1,478 MiB | 4 GiB |
| Clients' disconnects, besides moves that a node asked for | 18,320 | 60,325 | |
| The load tool's `schedule_lag` p99, in `peak` and at worst | 6.2, 17 ms | 2.0, 22 ms | |
| The worst moment of any worker's clock | 36 ms; 6 ms for the median worker | 24.5 ms | |

¹ With clients' handshakes on the loop and the start-up rehearsal at normal priority, both changed in search of [a crash](two-copies-of-zstd.md).

| Machines | `--typists 0.5` | `--typists 0.2` |
|---|---|---|
| Nodes | 51 of eight cores, with about 12 nodes on each and siblings apart. **No node had a machine of its own.** | Domains 0-5: three cores a node. 6-29: one core a node. The rest: 15 nodes on each of 34 eight-core machines, siblings together. |
| Relay | 12 shards, three cores each | Eight shards, four cores each |
| Load | 34 workers, four cores each | 76 workers on 152 cores |

At half the typing, the median machine of each kind was 55-62% busy in `peak`, and the largest domain's leading loop 63%. The median
second had a p99 of 267 ms. Five domains changed leader without a fault, one of them during the rebuild, where one second's p99 reached 4.5 s.
Nodes asked clients to move 416,000 times, half of that while they connected.

Heaps were larger than the default, and had huge pages:

| Domains | JVM options |
|---|---|
| 0-2 | `-Xms2900m -Xmx2900m -XX:SoftMaxHeapSize=2400m`, and [those for spare cores](#sizing-a-domain) |
| 3-5, and the incident's host | The same, with 2600m and 2048m |
| The rest | `-Xms1536m -Xmx1536m -XX:SoftMaxHeapSize=1024m` |

### At the full typing

The same build ran unchanged `federation.json` on 824 cores: 78 eight-core machines for the nodes, 16 shards and 38 workers.
It was stopped 130 s into `peak`, so **its promises were not checked**, and these figures are the workers' running counts of `saved`.

| Minute of typing | Keystrokes/s | Saved | p50 | p99 | Longest |
|---|---|---|---|---|---|
| About the second | 50,000 | 99.5% | 161 ms | 4.3 s | 93 s |
| About the third | 49,900 | 98.9% | 157 ms | 4.9 s | 154 s |

The percentiles are medians over workers and five-second stretches. The median machine of each kind was 56-66% busy, and one loop in 600 was over 72%:
that of domain 0's leader, at 97% without any clients. [The journal](spare-cores.md) has its profile, and what was tried.

## The full backfill

`backfill.json` on 69a23e1: 7.5 million histories and 16 GB from one host. The other 477 nodes shared machines, about three to a core.

| | Host on four-core machines | On one-core ones, with only 3,000 conversations | Target |
|---|---|---|---|
| Caught up | **324 s** | 73 s | 900 s; 300 s: **missed** |
| Histories a second | 23,000 | 6,100 | |
| `live` p99 meanwhile | 1.1 s | 1.7 s | 150 ms: **missed** |
| `returning` p99 | 5.9 s | 5.1 s | |
| Opening a missing conversation, p99 | 8.9 s | 5.2 s | |
| The load tool's `schedule_lag` p99 | 62 ms | 105 ms | |

The long waits on four cores are all in the first 18 s, when the returning typists' backlog arrived and the load tool was
late. After that the median second had a p99 of 147 ms, and the worst 284. At the one-core rate the whole backfill would miss the deadline; it was not run.

## The largest domain

`own/large-domain.json` has the clients and conversations of the target's largest domain, but it is easier: it has 12 peers, and most
keystrokes bear one signature. They also cross the relay once, not twice, so its times are about 45 ms lower than the others'.

| 18,800 edits/s | Peers | Cores a node | Seconds | p50 | p99 | The leader's cores |
|---|---|---|---|---|---|---|
| a63bb69 | 12 | 4 | 45 | 54 ms | 67 ms | 0.54 |
| The same, once the machines had slowed | 12 | 4 | 45 | 68 ms | 122 ms | 1.08 |
| 9edd078, just before that | 12 | 4 | 120 | 66 ms | 259 ms: **missed** | 0.93 |
| Before b3c8842, with a heap of 1 GiB | 49 | 4 | 45 | | Fell behind; not checked | 1.5 |
| With b3c8842's threads, and 3 GiB | 199 | 5 | 30 | 86 ms | 198 ms: **missed** | 0.96 |

The last two rows spread the same load over more peers. In the last, 150 of them then returned from an outage of 40 s and caught up in 36 s.
On 9edd078 the median second had a p99 of 83 ms, and one stall of 2 s set the phase's.

| One core a node | Edits/s | p50 | p99 |
|---|---|---|---|
| 06a3b7c ¹, and with later changes; four runs of 15 s | 4,600 | 53-56 ms | 83-100 ms |
| 06a3b7c ¹, 30 s | 9,200 | 56 ms | 101 ms |
| d68035b ¹, 120 s | 9,400 | 103 ms | 485 ms: **missed** |
| 06a3b7c ¹, 45 s | 14,000 | 159 ms | 398 ms: **missed** |
| The same, with a slower machine leading and the collector at nice 5 | 14,000 | | Fell behind |

¹ Two runs at a time shared the machines of the peers and of the load tool.

On one core the followers fill up first, with their clients' packets. [The journal](largest-domain.md) has the profiles and the runs on older code.

## A hot conversation

`hot.json` on 9edd078, with each of its 90 nodes on a one-core machine, two relay shards and five four-core load machines.
Clocks were known to 1.6 ms, and no client was disconnected.

| | Deltas/s | p50 | p99 | p99.9 | Nodes' cores | `schedule_lag` p99 |
|---|---|---|---|---|---|---|
| First minute | 2,000 | 102 ms | **133 ms** | 230 ms | 15.7 | 0.3 ms |
| Second minute | 2,000 | 101 ms | **122 ms** | 162 ms | 12.6 | 0.3 ms |
| `--rate 5`, first minute | 9,200 | 129 ms | 401 ms: **missed** | 807 ms | 25.1 | 30 ms |
| Second minute | 9,400 | 126 ms | 288 ms: **missed** | 458 ms | 22.4 | 2.8 ms |

A node that has just started is slow, because its compiler shares the core. The first second of the warm-up had a p99 of 932 ms.

## Smaller federations

Except for the power cuts and partitions, these ran on older code. Nodes had a core each, except those of the last domains, which shared larger machines. Clocks were known
to 1.7 ms (15 ms at 50 domains), and `schedule_lag` was under 2.3 ms at p99.

| Scenario | Commit | Nodes, and those sharing | Clients | Keystrokes/s | p50 | p99 | Target of 150 ms |
|---|---|---|---|---|---|---|---|
| `everyday.json` | c4b0d16 | 36 | 36,000 | 2,990 | 104 ms | 149 ms | Just met |
| `federation-12.json`, peak | ea881a3 | 36, 3 | 36,000 | 3,020 | 106 ms | 165 ms | Missed |
| The same, after its faults | | | | 2,990 | 106 ms | 204 ms | Missed |
| `federation-50.json --typists 0.25`, peak | a74cd42 | 150, 72 | 145,600 | 3,180 | 100 ms | 146 ms | Met, within clock error |
| The same, after its faults | | | | 3,150 | 103 ms | 159 ms | Missed |

`federation-50.json` had its peak cut from 300 s to 120. Its load machines dropped some packets, and while domains
returned their `schedule_lag` was 260 ms at p99.

### Outages

| What happened | Commit | Result | Goal |
|---|---|---|---|
| A domain returns after 30 s (`federation-12.json`) | ea881a3 | Caught up in 5.6 s. | 60 s |
| Eight of 12 domains return after 60 s (the same) | ea881a3 | Caught up in 44 s. Keystrokes typed meanwhile had a p99 of 24 s. | 600 s |
| A host's leader is killed (the same) | ea881a3 ¹ | The p99 of the next 30 s was 3.7 s, and the longest wait 20 s. | 5 s |
| A domain returns after 30 s (`federation-50.json --typists 0.25`) | a74cd42 | Caught up in 10 s. | 60 s |
| 37 of 50 domains return after 60 s (the same) | a74cd42 | Caught up in 55 s. Keystrokes typed meanwhile had a p99 of 13 s. | 600 s |
| A host's leader is killed (the same) | a74cd42 | The p99 of the next 30 s was 3.3 s, and the longest wait 6.5 s. | 5 s |
| The leader of a domain with 4,400 clients is killed (`failover.json`, two runs) | c99955e | The p99 of the next 15 s was 2.8 s, and the longest wait 5.3 and 4.9 s. | 2 s |
| Its next leader is paused | c99955e | 2.6 and 4.2 s; 7.0 and 11.1 s. | 5 s |
| The next, which has 3,400 clients by then, is cut off from its siblings | c99955e | 6.4 and 5.7 s; 12.9 and 11.3 s. | 5 s |
| A leader with 159 peers and 5,000 clients is killed, twice (`failover-wide.json`) | 4a43b47 | The p99 of the next 25 s was 3.2 and 2.9 s, and the longest wait 3.9 and 4.7 s. One `saved` took 9.6 s. | 5 s |
| A one-core follower with 9,500-14,000 clients is killed (`large-domain.json --typists 0.25`, four runs) | 06a3b7c and later | The p99 of the next 60 s was 2.1-17 s, and the longest wait 14-27 s. | 5 s |
| The same with 10,000 clients, on pinned and contested cores of one machine, four times by turns with 6defae7 | e26f128 and earlier | The p99 of the next 20 s was 1.7-6.1 s, against 4.4-20. The longest wait was 4.9-7.9 s, against 5.2-22. | 5 s |
| A domain returns 40,000 versions behind (`stale.json`) | bf477eb ² | Caught up in 4.7 s. Bystanders' p99 meanwhile was 269 ms. | 5 s, 150 ms |
| 12 domains return, each missing 10,000 conversations (`backfill-small.json`) | bf477eb ² | Caught up in 33 s. Meanwhile the p99 was 263 ms for `live`, 1.3 s for `returning`, and 172 ms to open. | 30 s, 150 ms, 500 ms, 1 s |
| A host's leader loses power, three times (`smoke-long.json`, 413 actions/s) | fb6959d | Longest waits: 1.4, 1.9 and 1.9 s. | 2 s |
| All three nodes of a domain lose power, for 5 s | fb6959d | Longest wait: 23 s on one core a node, and 16 s on four. Nothing saved was lost. | |
| One node in each of two domains is cut off one way, six times | fb6959d | Longest waits: 1.8-3.7 s. | 5 s |

¹ Before c99955e, when a node accepted only one connection a turn.
² On older and slower code, and not repeated.

In `failover.json` another node led within 0.6 s. The rest is handshakes and cold code: two busy one-core nodes
take about 250 clients a second, the most lately active first. Two nodes of its smallest domain shared
the load tool's machine.

The power cuts dropped every write that had not been synced. [The independent checker](../checker/README.md)
also passed on that run's recording.

## Cost of a keystroke

CPU is that of all nodes together, without the tunnel. A keystroke goes to about 12 domains, except in
`hot.json`, where it goes to 30.

| Scenario | Domains | Keystrokes/s | Cores | CPU a keystroke | Relay bytes a keystroke | Relay's cores | Largest node |
|---|---|---|---|---|---|---|---|
| `everyday.json` | 12 | 2,990 | 9.7 | 3.3 ms | 11,500 | 0.3 | 1,361 MiB |
| `federation-12.json`, peak | 12 | 3,020 | 10.3 | 3.4 ms | 11,300 | 0.4 | 1,369 MiB |
| `federation-50.json --typists 0.25`, peak | 50 | 3,180 | 35.7 | 11.2 ms | 12,200 | 1.1 | 1,417 MiB |
| `federation.json --typists 0.2`, peak | 200 | 10,000 | 160 | 16.0 ms | 16,900 | 4.2 | 1,478 MiB |
| `federation.json --typists 0.5`, peak | 200 | 25,000 | 161 | 6.4 ms | 14,700 | 5.5 | 3,558 MiB |
| `hot.json`, second minute | 30 | 2,000 | 12.6 | 6.3 ms | 9,300 | 0.4 | 1,235 MiB |

Much of the CPU is a fixed cost of rounds and of clients' heartbeats: about a quarter of a core a node, at 12, 50 and 200
domains alike. Relay bytes grow because fewer keystrokes share a frame. Of a node's memory, 1 GiB is its heap, or 2.8 GiB at `--typists 0.5`.
That run was on newer code and other machines, so its CPU does not compare with the row above it.

| Disk, for a keystroke, on each node that holds it | 12 domains | 50 | 200 |
|---|---|---|---|
| Kept | 90 bytes | 95 bytes | 94 bytes |
| Written, with the log and the file system's own writes | 1.3 kB | 2.7 kB | 3.0 kB |

These are from the disks' use and counters during the peak: of four nodes at 12 domains, and otherwise of all nodes, divided by 36 copies.

## Sizing a domain

A domain's load is the keystrokes in all the conversations that it belongs to, whoever types them. In `everyday.json` about 4% of
the connected clients write, and each averages two keystrokes a second.

| Connected clients | Keystrokes/s | Peers | Cores for each of three nodes | Result |
|---|---|---|---|---|
| 6,400 | 3,000 | 11 | 1 | p99 of 150-165 ms |
| 8,400 | 1,800 | 199 | 1 | Keeps up, but the leader's machine is 90% busy |
| 22,000 | 3,800 | 199 | 3 | The leader uses 0.6 of a core |
| 21,000 | 4,600, each shared with one domain | 12 | 1 | Holds, but a lost follower's clients wait up to 27 s |
| 21,000 | 9,400, the same | 12 | 1 | Keeps up; p99 of 100-490 ms, by machine |
| 22,000 | 9,400 | 199 | 4 | Keeps up through every fault; the leader uses 0.9 of a core |
| 22,000 | 18,800, each shared with one domain | 12 or 199 | 4 or 5 | Keeps up; each node uses 0.5-1.1 cores |
| 22,000 | 18,800 | 199 | 4 | **Falls behind** |

More cores keep the collector, the compiler and the network from interrupting a node's one event loop. With three or more, a node also serves
the relay's connection and checks signatures on threads of their own. The runs with several cores also gave the compiler its usual freedom, which saved a loop about 4%:

    LATTICE_JAVA_OPTS="-XX:+DoEscapeAnalysis -XX:FreqInlineSize=325 -XX:MaxInlineLevel=15 -XX:InlineSmallCode=2500"

Above 10,000 edits/s, give a node 8 GiB, for a heap of about 3: with a heap of 1 GiB,
the largest domain's leader collected without pause. A node whose one core is full lets its heap grow to 1.5 GiB, and rests its loop so that the collector catches up. Two cores were not measured.

## What would break at 2,000 domains

This is on paper.

1. **The largest domain's leader**, as it does at 200. One thread talks to all other domains and
   orders everything, and more machines do not help it. Under the target's skew, ten times the
   federation gives the largest domain about three times the edits.
2. **Batching.** Each link would carry a tenth of the traffic, so nearly every edit would pay for its
   own frame, seal and signature check, and for its own redundant copy.
3. **Returns.** A domain that comes back asks every host at once, and a new leader meets every peer
   again. Both grow with the number of peers, on the core that serves live edits.
4. **Trust files.** Each domain lists every trusted root: 140 KB at 200 domains, and every operator
   must add each newcomer.
5. **The relay**, last. It shards by domain, but every pair of shards keeps a connection, so its own
   batches thin out too.
