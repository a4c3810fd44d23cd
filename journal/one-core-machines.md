# What real one-core machines changed

Single runs on rented virtual machines; [0.1.0's runs](first-release-on-separate-machines.md) describe them. Several runs changed
more than one thing, and the tables say which.

## A hot conversation

`hot.json` on 90 nodes kept every promise from the first run, but that run collapsed.

| Run | p50 and p99, first minute | Second minute | Disconnects |
|---|---|---|---|
| First | 10.8 s, 43 s | 8.8 s, 21 s | 864 |
| Relay input in slices, block hashes cached | 1.7 s, 17 s | 117 ms, 3.5 s | 440 |
| Also: nodes' and workers' heaps touched before the run | 116 ms, 305 ms | 109 ms, 209 ms | 0 |

In the first run the host went through ten terms in 140 s. A leader that was busy reading the relay
missed its heartbeats, and each new one was sent every outbox again. Once deltas were far behind, a
third of the host's time went on decoding a stored block to check each one's base hash.

The wrong guess was that the rest was the servers' too. The load tool's `schedule_lag` reached 8 s, on
machines that were a third busy. Its flight recording showed spells of 2.5 cores of *system* time with
almost none in Java, while its heap grew to 12 GiB. Touching the heap first brought the lag to 2 ms at
p99. Nodes got the same change in the same run, so its share in the gain is not known. It stayed,
because it costs only start-up time and memory that a busy node reaches anyway.

## Compiler and round length

`everyday.json` on 36 nodes, with rounds of 12 ms and relay ticks of 3 ms instead of 6 and 1:

| Nodes | Result |
|---|---|
| C1 only, growing heap | Fell further behind throughout: `saved` p99 went from 5 s to 38 s, and the run was stopped. |
| C2, touched heap | Delivered p50 129 ms, p99 720 ms. |

On the 32-core machine C1 had used no more CPU than C2, so it was expected to win here by leaving the
core alone. Longer rounds were expected to help by sending fewer packets. The same load with the default
rounds, as the peak of `federation-12.json`, had a `saved` p50 of 116-138 ms and a p99 of 0.3-2 s once
warm, so they showed no clear gain. Both defaults stayed.

## Where a core goes

The leader in `large-domain.json`, which it could not carry, before the changes above:

| Use | Share of the core |
|---|---|
| The event loop | 0.25 |
| The JVM's other threads, mostly the collector (27 allocation stalls) | 0.32 |
| Outside the JVM: the network's tunnel and the kernel | 0.28 |

Only 8.5% of the loop's Java samples applied the log. Reading the relay took 39%, nearly half of that
in submissions.

## A killed leader

Killing a loaded domain's leader stalled a fifth of the federation's actions for tens of seconds,
although the election took 0.3 s. The guess was that a writer with more than 16 unsent deltas moves to
paced bulk, where its new keystrokes wait at the pace that a busy node allows. Letting a backlog always
outrun typing (e493cde) did not cure it: in `federation-12.json --typists 0.5`, the p99 of the 30 s after
the kill went from 51 s to 42 s, and the longest wait from 70 s to 83 s. In the first run the new leader's
machine was 90% busy a minute later, with a third of that in its event loop. [A trace of that node](failover-storm.md)
found other causes.

## From 720 ms to 150

Once a round cost one signature and one frame, rounds stretched with load and heartbeats had a budget, the
same scenarios ran again. Many changes lie between the columns, so none can be given its share.

| Run | p99 before | After |
|---|---|---|
| `everyday.json` | 720 ms | 149 ms |
| `hot.json`, each minute | 305, 209 ms | 149, 151 ms |
| `federation-12.json`, eight domains return | Not caught up after 90 s | 44 s |

`large-domain.json --typists 0.5` still fell behind on 40bf0d1. The tunnel, the machine's agent and the
kernel took 35% of its leader's core and the host stole 15%, which left the JVM 53%. Heartbeats were 70%
of its socket writes, which is why they got a budget.

## Fifty domains took three tries

The first put 73,000 clients and a relay shard on each of two eight-core machines, which had cores to
spare. The `saved` p99 of each 5 s swung between 0.3 and 11 s, and clients disconnected by the hundred. It
looked like nodes struggling with 49 peers, and `schedule_lag` stayed under 8 ms. But the one-core nodes
that we sampled were 24-78% idle. On the first load machine the tunnel's process was using a whole core,
and its interface had dropped 281,000 packets. So a kept schedule does not clear the load tool's
machines: read their drop counters too.

The second had 25,000 clients on each of six machines, and the relay apart. The same load then had a
`saved` p99 of 124-187 ms in each worker's 5 s. As 37 domains went away, one worker stalled for 0.7 s and
then died: the Java client closed a socket that had never been created, and Netty threw. We suspect that
its 12,000 clients' spare sockets took it past its 20,000 open files, but the log does not say.

The third had that crash fixed (82c414e) and 8,100 clients a worker, and finished. Its load machines were
still short when domains returned, so a larger run needs fewer clients on each.
