# The large domain's CPU

## The problem

[At full size](full-size-after-redesigns.md) the twelve nodes used 24 cores, against a goal of 18. What is spare is also what carries a node through a spell in which its host takes half of its cores.
**The goal is missed.** By their parts, the changes below should save about a core, and a switch that is off one more. No run of this entry had them all.

## Where it goes

Two nodes of `giant-federation.json` for 20 s of `peak`, with async-profiler, which also sees the kernel and TLS. That run had twelve homes and slow hosts, and used 30 cores.
The last column scales its shares to 24. The counts are from two other runs.

| Work | Each second | Share, % | Cores |
|---|---|---|---|
| Writes to clients: the kernel's sending | 250,000-280,000 | 6.4 | 1.5 |
| The same: the kernel's *receiving*, for the load tool's clients on the node's machine, and their acknowledgements | | 5.8 | 1.4 |
| The same: TLS; Netty and our queues | | 4.3; 3.9 | 2.0 |
| Reading clients; a delta's way to its leader | 36,000 | 3.1; 3.7 | 1.6 |
| Applying; showing; the gateways' part of an update | 154,000 | 8.6; 2.7; 2.6 | 3.3 |
| Blocks, the index and compactions | | 6.5 | 1.6 |
| Raft; syncs of the logs | | 4.4; 3.9 | 2.0 |
| Sockets to siblings and the relay, with TLS | | 9.8 | 2.4 |
| Peers' packets; signatures | | 8.7; 4.2 | 3.1 |
| Sleeping and waking | | 4.2 | 1.0 |
| The collector and the compiler | | 6.1 | 1.5 |
| Reading the clock for unread siblings; the load tool's traces | | 2.6; 1.0 | 0.9 |
| The rest | | 7.2 | 1.7 |
| **All** | | | **24** |

**The floor** is still [an estimate](full-size-baseline.md) of 9.5 cores. About half of it is plain from this table: the kernel's sending, applying at the 10 µs that it takes alone, the signatures and the syncs.

No row has a tenth. The largest Java method is `HashMap.getNode` with 2.3%, and its samples, like most others, lie on the first read of an object.
So we looked for what makes every miss and every call cheaper, before any one function.

## What each change gains

| Change | By itself | How we know |
|---|---|---|
| [The heap in huge pages](#huge-pages) | 5-9% of the loops' time on one host, and 0-5% at full size | Switched within two runs |
| [The JVM's usual compiler](#the-compiler), which is off by default | 12% of the socket threads' time outside the kernel | Half of the nodes of one full-size run |
| Siblings' sockets are looked at once a millisecond, not before each task | 2.6%. Only a shard's own siblings now count, which takes much of the same. | Its share of the profile |
| Rough alarms share one timer for each 50 ms | 1% at most | The same. Not timed afterwards. |
| Traces skip the deltas that they do not follow | 1% at most, and only under the load tool | The same |
| Edits' waits are read only at sessions that write | 0.3%, which was one task on every loop each second | The same |

**The twelve nodes on one machine were not timed,** so the goal of 2,500 actions a CPU-second, from 1,550, is open. These gains could not reach it.
Six nodes on 14 cores, at 14,300 keystrokes/s and before these changes but for the compiler on half of them, had 1,890 while they were profiled, and 2,060 later.

### Huge pages

ZGC's heap is a file in shared memory. Linux gives those no huge pages unless `shmem_enabled` is changed, whatever the JVM asks. Since 6.1, `MADV_COLLAPSE` works on them all the same.
A chase through 1.5 GB of objects on a virtual Xeon then takes 140 ns a step, in place of 300.

A node gains far less than that half. We moved the heaps of running nodes from outside, the odd ones first, and compared the 15 s before and after:

| User time of the loops, after over before | Moved | Not moved |
|---|---|---|
| Six nodes on one Xeon, with heaps of 1.1 GiB | 0.89, 0.90, 0.90 | 0.96, 0.99, 0.99 |
| The other three, later. The load fell by a tenth. | 0.84, 0.83, 0.87 | 0.90, 0.87, 0.90 |
| Twelve at full size on EPYCs, with 4.3 GiB: the mean of six | 1.01 | 1.06 |
| The other six, later | 0.94 | 0.95 |

At full size single nodes ranged from 0.80 to 1.13, since clients moved and hosts stole meanwhile. In the second and fourth rows the others had the C heap moved, which holds TLS and the store, and that showed nothing.
[An earlier trial](the-ordering-thread.md#wrong-guesses) on EPYCs found nothing either. It was kept for the Xeon's figure, and because growing into huge pages is no dearer.

`HeapPagesTest` now rounds the file's size. Linux counted 383 MiB for 384 in one run of five, without huge pages too, and we did not find out why.

Moving a page takes about 2 ms and holds up whoever needs it. So a growing heap gets its huge pages before it is used, and the first GiB is moved with rests, from 10 s after the start.

### The compiler

The small limits on inlining were [chosen for one core](collector-and-compiler.md). Six of the twelve nodes ran without them, and with escape analysis. All had the same number of clients, but for one.
Machines differ, so the socket threads' time in the kernel is the yardstick:

| `peak` | Small limits | Usual limits |
|---|---|---|
| Socket threads' user time over their kernel time | 1.25-1.61, mean 1.38 | 1.05-1.30, mean 1.21 |
| The same machines' places in a run with small limits on all, in its second minute | 1.36-1.58 | 1.38-1.80 |
| The compiler in the first 20 s of load, cores | 0.15-0.26 | 0.50-0.87 |
| In `peak` | 0.01-0.03 | 0.03-0.11 |

The loops have unequal shards, and cannot be compared so. The compiler runs at nice 10, and the nodes' own threads were no dearer in those first 20 s.
We did not find out which of the four options matters.

So we made it the default from four cores on, **and that was wrong.** `giant.json --node-cores 5 --typists 12` fills its nodes within 25 s of their first load. Its p99 was then 1,216 ms where it had been about 260, and the compilers took 2.9 of 15 cores all through `peak`.
That build had other changes too, and we did not isolate this one. But [the same had been seen before](a-keystrokes-budget.md#series-c), and a node that restarts under load is in that position. It is now the switch `full-compiler.options`.

## The audience

20,000 viewers of one conversation waited up to 125 ms for their write, and then for the pass over them. We had expected that to spare a third of their writes. But two speakers rarely type that closely.

| One run each | The wait, p50 and p99 | Writes for each keystroke, at one node | `delivered` in `peak`, p50 and p99 |
|---|---|---|---|
| 125 ms | 126, 200 | 1,490 | 192, 318 |
| **60 ms** | 70, 117 | 1,550 | 133, **200** |

**The goal of 300 ms is met in `peak`.** The second run also had twelve homes and other changes, and other groups' p99 was 35 ms lower in it. Its audience had 238 in `node-replaced`, 281 in `tenth-return` and 420 in `after`, where a slow node's clients moved.

A fixed 60 ms would give one core with 1,700 viewers little else to do. So the wait is 72 µs for each viewer on the thread, which is 60 ms here, and 125 at most.
That form was not timed. With the fixed one, `limits/crowd-line.json --rate 4` had p99s of 0.3-5.2 s, where [it once had](clients-that-stay.md#stale-places-in-the-crowds-line) 112-125 ms. We do not know whether this wait was the cause:
its conversations of several hundred viewers wait only 15 ms, which alone can fill a core.

## Beside Hocuspocus

`run.mjs many` with Lattice on nine cores of a busy machine and Hocuspocus on five, one run each. The host stole 12 to 158 s of the machine's time in a run. Every run converged.

| | Keys/s | p50, p99, ms | Keys per CPU-second |
|---|---|---|---|
| Lattice before these changes | 7,000 | 121, 143 | 3,201 |
| With huge pages and shared timers | 7,000 | 120, 140 | 3,322 |
| The same | 9,000 | 135, 231 | 3,502 |
| With all of them | 9,000 | 127, 177 | **3,589** |
| A local write waits 60 ms, not 20 | 9,000 | 170, 286 | 3,534 |
| The same | 11,000 | 219, 383 | 4,189 |
| Hocuspocus | 2,000 | 132, 330 | **2,955** |
| | 2,500 | 486, 894 | 3,088 |
| | 3,000 | 902, 1,518 | 3,588 |

**That is still 1.2 times, and the goal of 1.5 is missed.** Hocuspocus's two client processes were full, so its p99s are theirs. With more it might hold 2,500, which would make 1.16.
The goal is 226 µs a key, where we take 279. A key's twelve writes take [about 200](what-else-a-keystroke-could-save.md#the-floor-was-too-low), which would leave 26 for three copies, their syncs and all else.
We had expected the longer wait to join a tenth of the writes. At one rate it saved nothing, and missed the 250 ms.

## Not built

| Idea | Why not |
|---|---|
| io_uring | [Measured](what-else-a-keystroke-could-save.md#the-rest) at 2% of a node. Entering the kernel is about a tenth of a send, and TCP is the rest. |
| Writing past Netty's pipeline and TLS handler | 2.5% at most, for our own handling of TLS records and short writes. |
| Leaving out Held when Saved soon follows | About 5,000 of the 250,000 writes, so 0.5%. Gathering would be heard of later. |
| Fewer heartbeats | They are 33,000 writes, or 3%. Two thirds go to idle clients, who would find a silent node twice as late. |
| A node subscribes once to a conversation | As [before](one-trunk-for-each-pair.md#what-was-planned-and-not-built): a conversation's few viewers are rarely on one node. All of the gateways' part of an update is 2.6%. |
| `Submit` without a write of the trunk | Only a delta for another host causes one, and that has no slack. |
| A follower that applies later, in batches | Applying is 8.6% on all three copies, so a follower could save 2%. All three serve viewers, and any may have to lead. |
| Another collector | It is 3-6%. [The others](what-else-a-keystroke-could-save.md#collectors-and-the-compiler) saved 3% at most. |

## What stands in the way

A keystroke passes about ten threads on five machines, and reaches four clients in writes of their own. Each step finds its data cold, and none is large. Longer waits would warm them, but doubling the local ones saved nothing at full size.
Six more cores would take fewer steps: a client at the node that holds its conversations, which [brings moves back](clients-that-stay.md), or a cheaper way through the homes.

The root's leader also plans seats and leaders four times a second, in one task of about 4 ms with 21 shards. That grows with the shards and the square of the nodes.
