# What bounds a backfill

## The problem

With [bundles](bundles.md), the whole `backfill.json` [took 454 s](full-size-after-redesigns.md#the-whole-backfill), where an earlier release had taken 246. The host's leader used 0.55 of a core.
Smaller copies had also stopped at about 20,000 histories a second, and 150 s need 50,000.

## The limit

| For 7.5 million histories | Each | The least time |
|---|---|---|
| The host's link of 1 Gbit/s | 370 bytes of pack, and its line of the listing | 24 s, or 60 while bulk keeps to two fifths |
| The host's loop | 3.5 µs | 26 s of what typing leaves |
| Making the packs | 50,000, once each | About 5 s of another thread |
| A follower's loop | About 130 µs in a stand-in, of which a third parses the pack | 7 s for its 50,000 |
| A follower's eight open requests | 416 histories in a round trip | 12 s |

So a minute is the limit with the link's budget, and 26 s without.

## Wrong guesses

- **The pace.** In a model with stalls and slow spells, bulk got 12-33 MB/s of a link of 125, against 41 without them. Two false queues at a like rate hold it to two fifths for 32 s, and it only falls meanwhile.
  That is real, but was not the bound. We logged the pace in a copy with 20 returning domains: it stood at 11 MB/s and was never cut, while 2.5 were sent.
- **The stand-ins' heaps.** They were too small, since a copy that has just changed takes 2.7 KB, and collectors had 39% of the samples. But that was not the bound either.

## The cause

In that copy, the one real follower had its 15,000 histories after 7 s, and the 19 stand-ins after 69. They shared two threads, each 73% busy, which is as far as background work may fill a loop.

- The load tool filled those threads by typing alone, about fifteen stand-ins to each.
- It also asked each domain for 32 heads some 33 times a second, to see whether it had caught up. That is a live call, so it came off the share of the catch-up.

A thread now also counts the histories that a fill will bring, a pause between two looks grows to a 32nd of the wait so far, and heaps have 6 KB for each copy.
Backfilled history is no longer traced either: a scaled run's report had not been merged after a minute. The four changes were not timed apart, and none is in the servers' way of catching up.

## The whole size again

d0068f74 on separate machines, once, with the same focus. The host had three nodes of four cores and one shard.

| | 0e7cb40d | d0068f74 | Goal |
|---|---|---|---|
| Caught up: half, 90%, all | 329, 446, 454 s | 77, 83, **92 s** | 150: met |
| Through the relay | 8.0 GB | 4.1 | |
| The host's leader; the stand-ins | 0.55; 29 cores | 1.3, with its loop 47% busy; 37 | |
| Live typists, p99 of the phase | 186 ms | **350-364** | 150: missed |
| The same from the sixth second on, of the traced keystrokes | | 151 | |
| Returning typists, p99 | 146 ms | **3.0 s** | 1 s: missed |
| An open, until current: the longest of 30 | 1.5 s | **1.1 s** | 1 s: missed |

The first four seconds were under 1% of the longer phase, and are 4% of this one. So they now set its p99.

## The first four seconds

The 150 domains bring about 120,000 held deltas, and ask for some 6,000 conversations. The host's loop is full until it has ordered and sent all that.
A live keystroke passes about five of its turns, and a turn grows from a millisecond to tens. Live medians were 130-160 ms for a second and a half, and 200-550 for two more. A returning typist's keystroke must follow its own backlog.

`scenarios/own/backlogs-return.json` has the same on one machine. Its profile is flat: ordering, signing, joining blocks, taking packets and sending each have 7-15% of the loop. The compiler and the collector together take more than the loop does.

[backlogs-give-way.patch](../benchmarks/variants/backlogs-give-way.patch) has two ideas. One takes and sends what is paced only as far as it leaves the loop a quarter idle. The other puts less backlog in a round.
Each row is one run on 14 cores of a busy machine, with the host told that it has four. The p99s are of the 4-5 s of catching up.

| Paced work | Backlog in a round | Live typists, ms | Returning ones |
|---|---|---|---|
| With live work, as shipped | 768 | 301 | 1,484 |
| The same | 192 | 303 | 1,256 |
| Gives way | 768 | 245 | 773 |
| Gives way | 256 | 296 | 1,051 |

We took those rows for a loss, and shipped neither at first. **That was wrong:** the rig had taken the host's cores, and the rows differ by little more than runs do. See [below](#giving-way-after-all).

By arithmetic, those deltas take the loop 3 s at 25 µs each. So either live typists or returning ones must wait, unless the host [splits](../docs/growing.md). With three shards [a smaller return](bundles.md#what-it-gave) had 131 ms where one shard had 188.

## Two causes, from the same run

The traces put the slowest 1% in the host's packet queue. But that queue's own p99 was 7 ms. The frames were waiting for the loop's next turn, and in the third second turns took over 100 ms.

**Turns fed on each other.** A full loop gives each queue a slice as long as the time that it waited, up to 40 ms. Paced packets shared the slices of live ones, and a round's 768 deltas of backlog made the wait.
So each long turn earned the next. That is the first second and a half.

**The heap passed its aim.** That is the worse part, and no profile on one machine had shown it. These are the leader's threads, in milliseconds of each second:

| Second of the return | The loop: computing | In the kernel | Waiting for a core | The collector |
|---|---|---|---|---|
| Before | 510 | 50 | 1 | 0 |
| First | 920 | 60 | 14 | 450 |
| Second | 440 | **460** | 4 | 1,020 |
| Third | 210 | **440** | 1 | 990 |
| Fourth | 740 | 120 | 7 | 1,000 |

With 4 GiB a collection took 2.5 s, and the return allocated far more meanwhile than the collector had expected. The leader's memory peaked 300-400 MiB above its siblings'.
Nobody had touched those pages, which [takes about 4 s a GiB](heaps-that-grow.md) on such a machine. In the third second the loop also stood still for a third of the time, which is what `Headroom` rests at that excess.
Both are inferences: the run had no profile of the host, and no log of its heap.

A heap that grows now touches a quarter more than its aim, which costs a busy node of four cores 1 GiB. On every node whose heap can grow, `Headroom` now begins to rest at five sixths of the limit, and not at two thirds.
A node with 4 GiB is as before. A second thread for the collector, or collecting earlier, would cost processor time all day, and neither was tried. The reserve was not timed by itself.

## Giving way after all

    ./lattice bench scenarios/own/backlogs-return-wide.json --focus 0,151,152 --read-copies 0.002 --max-history 0 --shards 0=0

That has all 150 domains. It ran on an idle machine of 32 cores, on 9a5246fa with the patch's switches. The host's nodes had `-XX:ActiveProcessorCount=4 -XX:MaxRAM=16g -Xms3g`, so the heap played no part.
A third of the live typists are on the host, and the readers of another third. So most samples cross the relay once, and a quiet phase has 47 / 93 ms. Each row is the first two seconds, which held nearly all of the work.

| Paced work | Backlog in a round | Live typists: p50 / p99, ms | The loop's turns, p99 | Urgent history's mean wait |
|---|---|---|---|---|
| With live work | 768 | 110 / 225; 87 / 199 | 38; 22 | 208; 151 |
| The same | 256 | 89 / 216 | 25 | 139 |
| Gives way | 768 | 82 / 291 | 15 | 536 |
| **Gives way** | **256** | **64 / 147; 64 / 144** | 15; 14 | 539; 454 |
| Gives way | 256, and a third of the least for many backlogs | 68 / 154 | 17 | 556 |
| Gives way | 128, and the same | 61 / 134 | 13 | 422 |

**Neither change gains alone, and together they halve the delay that a return adds.** Paced packets, in and out, are now [awaited work](one-scheduler.md), which also deleted the packet queue's own sharing by bytes.
A delta that goes on to other domains counts three times in a round, so an import that stays in its domain is as quick as before. A round of 128 is better still, but would need 7.5 s for the full size's deltas.

The price is that what returning readers have open comes about 0.3 s later. These runs had too few returning typists on real domains to time them. A surge and a paced crowd were run with it only in the simulation.

**Not explained.** In four of the eight runs, with and without the change, a few hundred deltas waited over 2 s to be ordered while the loop was mostly idle.
Sixty returns of one domain in the simulation, with 3% loss, were all done within a second. Three runs with 40 domains that logged such writers showed none. One guess is `SharedPace.areSuspectsAhead`, by which a few links' bulk can hold up every backlog.

## An open

A domain whose typists kept asking called its absent host only every 512th of the outage: half a second here, and 30 s after four hours. An open waited for that call.
Now a conversation that is newly opened has the host called at once. After an outage of 17 minutes, the three opens of `OpenAfterOutageTest` took 2.0, 1.3 and 0.6 s, and now each is under 0.5. The run above did not have this, and it was not timed at full size.
