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

**Neither change gains alone, and together they halve the delay that a return adds,** or better. Paced packets, in and out, are now [awaited work](one-scheduler.md), which also deleted the packet queue's own sharing by bytes.
A delta that goes on to other domains counts three times in a round, so an import that stays in its domain is as quick as before. A round of 128 is better still, but would need 7.5 s for the full size's deltas.

Here the price seemed to be 0.3 s for what returning readers have open. [At full size](#the-whole-size-with-both) it was far more. These runs had too few returning typists on real domains to time them, and no open. A surge and a paced crowd were run with it only in the simulation.

**Not explained.** In four of the eight runs, with and without the change, some deltas waited over 2 s to be ordered while the loop was mostly idle.
Sixty returns of one domain in the simulation, with 3% loss, were all done within a second. Three runs with 40 domains that logged such writers showed none. One guess is `SharedPace.areSuspectsAhead`, by which a few links' bulk can hold up every backlog.

## An open

A domain whose typists kept asking called its absent host only every 512th of the outage: half a second here, and 30 s after four hours. An open waited for that call.
Now a conversation that is newly opened has the host called at once. After an outage of 17 minutes, the three opens of `OpenAfterOutageTest` took 2.0, 1.3 and 0.6 s, and now each is under 0.5. d0068f74 did not have this. The next run did, and its opens waited for something else.

## The whole size with both

f54eba21 on separate machines, once, with the same focus. The outage lasted 273 s and not 238, so more deltas were held. This time the relay shared its machine with the load tool.

| | d0068f74 | f54eba21 | Goal |
|---|---|---|---|
| Live typists: p99 of the phase; the longest | 356; 890 ms | **205; 314** | 150: missed |
| Returning typists, p99 | 3.0 s | **3.7 s** | 1 s: missed, and worse |
| An open, the longest of 30: until shown; until current | 0.9; 1.1 s | **2.2; 4.6 s** | 1 s: missed, and much worse |
| Caught up | 92 s | **131 s** | 150: met |
| The loop's most time in the kernel, in the first four seconds | 460 ms in a second | 120 | |
| Urgent history's mean wait to be sent | 0.1 s | 1.4 s | |

The heap's stall did not come back, though a collection again ran through the return. Live keystrokes stayed near their usual time for three seconds, and took about 200 ms in the next.
Traced, the first six seconds had 116 / 244 ms, and the other 125 had 110 / 194. So the return no longer sets the p99. Of the slowest 1%, 125 ms were the relay with its repairs, and 32 the host's queue.
Those that met no lagging part of the rig had a p99 of 178. The quiet phases before and after had 131 and 125.

**The returning users paid for it.** Ordering a backlog still counts as live work, so for five seconds awaited work had little more than its least third of the loop. Taking packets and sending history share that, and 150 links take turns in each.
An open passes both. We kept the change, since typists who never left come first. Reverting d706c535 and 45db3c16 trades back, and keeps the heap's reserve. That pair of designs was not compared at full size, so we cannot say how much of the gain came from each.
Not built: holding a backlog out of the rounds while urgent history waits for the loop, and a turn of its own for an answer that is small.

We did not find why catching up took longer. The host's loop was only 36% busy, and giving way lasted five seconds.

## A stale return, and a crowd

These were tried on a machine that other work filled, and whose host took cores too. **None of them can judge a goal,** and all are single runs. No promise broke in any.
The stale runs had a warm-up of 15 s, `before` cut to 2 s, and `--phases 3`. The crowd had `--focus 0,3 --node-cores 1`, for 12-15 s.

| Load | Cores | Build | Result | The load tool's lag, p99 |
|---|---|---|---|---|
| `stale.json`, all 18 nodes | 14 | With giving way, before a rebase | Caught up in 4.7 s. Live typists 228 ms, most of it at followers, while threads waited for eight cores | 9 ms |
| The same with `--focus 0,1,5`, side by side | 7 each | 0.5.0; d706c535 | 6.8; 6.3 s. Live typists 342; 498 ms | 54; 90 |
| `own/stale-400k.json --focus 0,5`, side by side | About 3.5; 2 | 0.5.0; d706c535 | **Both missed the deadline of 60 s.** 0.5.0 had saved everything 36 s later. **This release had not after 120 s.** | 103; 219 |
| `hot.json --like-browsers`, twice | 14 | d706c535 | `saved` 691 and 418 ms | 158, 77 |
| `hot.json` at four times the rate | 14 | d706c535 | Fell 30 s behind in the load tool and the stand-ins. The host's loop was 38% busy. | 538 |

In the run with 400,000, filling them took over eight minutes, so about 100,000 actions were held. This release's leaders had a fifth of a core each, and changed seven times. Its host made 27 rounds a second, and 0.5.0's 66.
A conversation gets 32-64 deltas of backlog in a round, in both releases, which would explain the difference. The two returns were two minutes apart, and met different neighbours. **A regression is not ruled out.**

A short run of either scenario traces nearly every keystroke to many viewers, and its report then takes over a minute. Give it `--trace-one-in 100`.

## Where the goals stand

| Load | Goal | Best evidence | Its floor, and what stands in the way |
|---|---|---|---|
| `backfill.json`, catching up | 150 s | **Met:** 92 and 131 s | [About 60](#the-limit) |
| Its live typists | 150 ms | **Missed:** 205 | 93 for the relay, and 125 in a quiet phase. A fifth of the keystrokes over 150 ms are in the return's first seconds. The rest are spread over the backfill, and we did not tell its load on the relay from the rig's lag. |
| Returning typists | 1 s | **Missed:** 3.7 s | About 2: a keystroke follows its own backlog, one loop needs 3 s for all of those, and the p99 forgives the first second. Only more shards lower that. |
| An open | 1 s | **Missed:** 4.6 s, or 1.1 without giving way | About 0.3 s. It waits for its turn in [a third of a full loop](#the-whole-size-with-both). |
| `hot.json`; with pages | 135; 150 ms | Met with two real domains: [125; 129](checking-once.md#the-crowd-as-it-is), on 1886db30 | 93 for the relay |
| At four times the rate | 150 ms | **Met in one run of three:** [148-177](a-crowds-signatures.md#what-it-gave), on 2a5bd61b | [A one-core host that is three quarters full](a-crowds-signatures.md#what-stands-in-the-way) |
| `stale.json` | No slower, and 150 ms | **Not shown.** No slower in one disturbed pair. [143-148 ms](bundles.md) on 3dff0f87. | The returning domain's history waited 1.9 s in the host's feed, probably for a pace that must first grow. Live typists need a run on 32 idle cores. |
| `own/stale-400k.json` | The same | **Not shown,** and its one starved run failed | Not worked out. It needs the same machine. |
