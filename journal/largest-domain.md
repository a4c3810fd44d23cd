# The largest domain's leader was not the limit

Single runs of `own/large-domain.json` on the virtual machines of [0.1.0's runs](first-release-on-separate-machines.md), which include the later ones.

## The problem

On d2447fd the full 18,800 edits/s fell behind on four-core nodes, through 25 leader changes. We set out to make
the leader cheaper. But a63bb69, unchanged, held that load at a p99 of 67 ms, with the leader's loop a third busy. We
cannot say how much of that is code and how much is faster machines: the same build on the same machines used 78% more
CPU 70 minutes later, and still held, at 122 ms.

## Where a core goes

One-core nodes at 14,100 edits/s, on a63bb69. That run had a p99 of 248 ms.

| Share of the machine | Leader, 2,300 sockets | Follower, 10,000 |
|---|---|---|
| The loop | 0.31 | 0.25 |
| The collector | 0.07 | 0.09 |
| The network's tunnel and the machine's agent | 0.28 | 0.38 |
| Taken by the machine's host | 0.05 | 0.20 |
| Idle | 0.24 | 0.05 |

| Share of the loop | Leader | Follower |
|---|---|---|
| Writing to clients | 13% | 41% |
| Ed25519 checks | 12% | 15% |
| Taking pushes, without those checks | 10% | |
| Applying the log, without them | 14% | 19% |
| Writing tails to the store | 11% | 8% |

So the followers fill up first, and mostly with packets. No part of the leader was worth more than 4% of its core.
With 99 peers, on four cores, its loop was half busy instead of a third. Sealing and opening frames were 7% of that, and a
follower's signature checks rose to 22% of its loop. In that run a keystroke had one signature; in the target most have two.

## Fewer objects in a tail

An entry waits five seconds for the store, so one or two young collections move it. Undecoded, it was still six objects.

| Option | Objects | Outcome |
|---|---|---|
| One growing array for each tail | None | Not built: growing it would allocate a fifth more in all, by estimate. |
| The outline's fields inside `Segment` | 2 or 3 | Not built: it gives a segment a third form. |
| **One array for each lone entry** (`Tail`) | 1 | Young collections took 0.9-1.0 s in 23 s on each node, instead of 1.9-2.0. |

In the only runs made back to back, the domain's three nodes used 2.6 cores on 9edd078 and 2.95 on a63bb69, and its peers 4% less.
Other changes lie between those commits. A leader still allocates 13 KB for each edit, much of it in copies of the segment. Parsing
without copying was rejected: a hash that outlives its round, or a segment that waits, would keep the whole entry or frame alive.

## Late is cheaper than lost

Two one-core runs at 14,100 edits/s collapsed, with waits of 40-70 s. Both had changed leader during set-up, so a node with many clients
led. Each went wrong when the delay was about 1.5 s, which is when the leader's 16 MiB of unread frames overflows. A dropped
push leaves a hole in each of its conversations, whose later pushes are then kept decoded until a paced pull closes it. We read this from the
timeline and the code; the drops were not counted.

- The bound is now 80 MiB.
- A host counted as *behind* from 512 conversations being fetched, even if they only waited for a commit. Each node then asked
  after every conversation that it had open. Now only those count that nobody is known to wait for.

Afterwards one such run had a p99 of 1-1.7 s for most of its warm-up and recovered, to 398 ms. Another, whose leader's machine was too slow for the load, fell behind as before.
Nothing sheds load yet.

## The collector starves

It runs at nice 10. On a full core one young collection took 5.8 s, the heap filled, and the loop stalled. Such stalls of 0.2-1.2 s
came with most of the leader changes.

| Tried | Outcome |
|---|---|
| A heap of 2 GiB | Longer stalls, and seven terms. It was one of the two collapses. |
| Nice 5 | Stalls of up to 0.6 s remained. Not kept. |
| A soft limit of 1 GiB under a hard one of 2 | Not run. It is the next thing to try, and could break the goal of 1.5 GiB a node. |

## Handshakes for nobody

In two runs on overloaded one-core nodes, clients gave up on a connection 44,000 and 92,000 times, and some stayed out for a minute. One
of them was a63bb69 at only 9,200 edits/s, on machines that had carried 14,100 twenty minutes earlier. We guessed that
the accept queue was full of abandoned connections, and closed those without a handshake, by their TCP state. To test it we killed a follower at 4,600 edits/s:

| Clients that lost their node, and the longest wait | First three machines | Other three |
|---|---|---|
| Without | 14,000; 27 s | 10,700; 14 s |
| With | 12,400; 21 s | 9,500; 14 s |

That is no gain for each client, and the test did not bring the storm back, so the change was not kept. [A later trace](crowds-restarts-and-headroom.md) explained the storm, and tried the soft limit.

## Measuring

Copying files off a machine during a run coincided with a 2 s stall, and attaching a profiler with one of 0.6 s. Running two
federations at once, to compare builds, left the peers' machines 80% busy at the full load, and spoiled that run.
