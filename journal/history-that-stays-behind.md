# History that stays behind

In the first whole run of `federation.json` (build 52c184fd, 200 real domains, most on one-core nodes), some members
of the incident stood 20-70 s behind, some keystrokes took 590 s to be saved, and both catch-ups missed their deadlines.
Four causes were found, and each has a fix that a test shows. The third was also reproduced on real processes. The whole scenario has not run since: [its goals](#the-goals-of-federationjson) are still missed.

## The ground: bulk waits for minutes on a full leader

The leaders concerned had loops 80-90% busy, on machines whose hosts stole up to half of their time. Background work then
gets its least share, a tenth. From the first phase on, such a leader took and sent far less bulk than there was.

| Leader, phase | Loop | Unwatched entries sent a second | Conversations sent to their end | Their mean wait | Packets queued at the end |
|---|---|---|---|---|---|
| d20, many-return (600 s) | 49% | 3,125 | 213,027 | 0.6 s | 0.03 MB |
| d28, peak (300 s) | 87% | 462 | 111 | 51 s | 12.7 MB |
| d28, many-return | 84% | 461 | 589 | 227 s | 12.7 MB |
| d32, many-return | 81% | 406 | 915 | 278 s | 12.5 MB |
| d49, many-return | 80% | 588 | 286 | 38 s | 12.4 MB |

Live packets waited 5 ms on average in d28's queue, so the queued bytes are bulk: about a full credit from each of 199 peers.
That was meant to harm only what nobody watches. It did more.

## Cause 1: a waiting bulk packet closed the whole link

`ReceivedPackets` refused a packet that was more than 16,384 ahead of the oldest **unhandled** one. The incident's host
commits 106 rounds a second, each a packet to every member, so one bulk packet that waited 150 s used that up. From then on the member
acknowledged nothing new, the host ran out of credit, and the link stood still until that bulk packet had its turn.
Submissions share the link, so a full host refused them likewise.

The traces fit. There is no slow decline: the member is in step, one packet spends tens of seconds "on the relay", which
lost nothing unusual, all later ones wait in the feed, and then all leave together.

| d31, typed at | In the feed | On the relay | |
|---|---|---|---|
| 835.6 s | 1 ms | 90 ms | In step |
| 837.6 s | 0 ms | 22.6 s | Refused, and sent again until it is taken |
| 838.9 s | 70.6 s | 175 ms | No credit. It leaves at 909.5 s |
| 908 s | 4.1 s | 180 ms | Seventy seconds of history have left within three |

d28 shows the same at 977 s (43 s on the relay), as do d44 at 749 s (22 s) and d31 again at 1,074 s (14 s), in a sixth of the traces.
Several of the traces of over 100 s spent them on the relay to the host. No counter records a refusal, so for the real run this is an inference.

The bound exists to limit the report of gaps, so it now counts from the oldest packet that has not **arrived**.
`StarvedBulkTest` types 250 keys a second for two minutes past one waiting bulk packet: the reader was up to 36 s behind, and is now never 0.5 s behind.

A second limit lay behind that one. Each packet with a position left a task that waited for all earlier packets, and at 65,536 tasks the connection started again.
Now only the oldest and the newest position wait. We had meant to keep the newest alone, but on a link that always has some bulk queued, that one would never be heard. The first on a connection must be heard too, since it shows a host whose disks went back.

## Cause 2: answers and holes waited for bulk

This one was found in the code, and the run's data cannot tell how often it struck. A follower took an answer, and looked at a hole, only once
every earlier packet had been handled. Suppose that a long history has begun to come as bulk, and someone opens it. The urgent want
`continues` the old one, so the host sends only the rest, which waits for the part in the bulk queue. So does the answer that would have had it asked for again.
d28 parked 485 MB of segments out of order in 600 s, and d20 153 MB.

An answer in a live or urgent packet, and a hole in a conversation that someone waits for, now wait only for earlier bulk to arrive. What is still queued is asked
for again, so it may come twice. Positions, listings and bundles wait for everything, as they must. In the simulation an open stayed at version 1 of 9,001, and
is now whole within 5 s (`StarvedBulkTest`); a hole is filled within 2 s (`HoleBehindBulkTest`).

A second reading found one gap. Such an answer confirmed a copy that might still lack up to 200 versions, which counted as on their way. A copy that an answer leaves short now counts as behind.

The other way was to move a peer's bulk into the urgent line whenever something waits for it. It was not built: every open would then let a credit of bulk past a full leader's keystrokes.

## Cause 3: bulk shared a tenth with every chore

Among the hosts named in the examples of copies left behind, d28, d32, d31 and d49 come first. Links and conversations take fair turns, and there were too few turns: d28 sent a seventh of what d20 did.

Profiles of 20 s from three full leaders (d5, d6, d7) have 11,013 samples on their loops:

| | Samples | Of the loop |
|---|---|---|
| All work that is not live | 811 | 7.4% |
| Sending bulk | 216 | 2.0% |
| Taking bulk | 190 | 1.7% |
| `Statuses`, which works out again whether open copies are behind | about 300 | 2.7% |

The agenda divides the background's time by owner. Sending bulk, taking it and comparing heads had one place between them. `Statuses` had another, and more to do the longer a node lacked history. That is probably why a leader that fell behind stayed behind.
d28 had 1,300 clients and sent 460 entries a second, while d25, nearly as busy and with none, sent 2,600. But d5 had more clients, and at times kept up.

Bulk is cheap. It had about 3% of the samples on three leaders of smaller domains, and 5% at d5, which sent 6,000 entries a second. But it comes as fast as people type, so it is no chore that can wait for a quiet hour.

### Time for bulk

**Bulk now has a rank of its own, `OWED`, with at least a fifth of the loop.** Sending and taking have a place each. Up to that fifth counts as the loop's occupancy, so a leader whose typing does not fit in the rest has a queue on a full loop, and asks for gathering.

    ./lattice bench scenarios/own/full-leader.json --focus 0 --node-cores 1 --read-copies 0.002 --trace-one-in 0 \
      --node-jvm=-XX:TieredStopAtLevel=3 --node-jvm=-XX:-Inline

Those flags slow the nodes until 1,700 versions a second fill the leader. The domain is away for 10 s, and has 40 to catch up. All rows have the fixes of the first two causes, and not the fourth's.
Each is **one run** on seven cores, beside the other run of its pair, with the switches of [time-for-bulk.patch](../benchmarks/variants/time-for-bulk.patch). The hosts took a thirteenth of the cores in the first pair, and 29% in the second, whose leaders were overloaded. Compare only within a pair.

| Pair | Bulk gets | `-Dtrial.` | Caught up | Loop before the outage | `delivered` then: p50, p99 | After the return |
|---|---|---|---|---|---|---|
| 1 | Its part of the tenth, as before | `chore`, `showAll`, `uncounted` | **Not in 40 s** | 88% | 126, 1,825 | 113, 2,290 |
| 1 | **A fifth of its own** | | **18 s** | 86% | 120, 855 | 156, 4,434 |
| 2 | As before, and bulk that is 5 s old asks for gathering | The first row's, and `oldGathers` | **Not in 40 s** | 95% | 252, 994 | 132, 5,658 |
| 2 | Its part of a background that has three tenths | The first row's, and `background=30` | 16 s | 99% | 855, 4,756 | 1,919, 10,440 |
| 3 | A tenth of its own | `owed=10` | **Not in 40 s** | | `saved` p99 0.6-3.0 s | |
| 3 | **A fifth of its own** | | 31 s | | `saved` p99 1.7-4.2 s | |

The third pair was overloaded too, and was stopped before its reports. Its figures are from the workers' logs, for each 5 s and all typists. An earlier pair, with less slowing, 3,300 versions a second and 15 s away, gave: not in 45 s, and 25 s.

**Typists pay for it.** After the return, in the first pair, their p99 by the second was over 300 ms for eight seconds, where it had been for five. Then it was 150-300 ms until the history was in, against 120-250.
On an overloaded leader they wait longer than when bulk starved, and gathering took seconds to answer. Before the outage the first pair cannot be told apart: both had spells of a second or more.

| Option | Verdict |
|---|---|
| Old bulk asks for gathering, and gets no more time | Lost. Typists gathered for 38 s of the 40, and the history still did not come. The loop stayed 89% busy, so bulk had no more than its tenth. |
| A larger share for all the background, which is the most that a share rising with bulk's age could give | It catches up, but the chores get the time too, and typists were worst off. The rising share itself was not built: a fixed one is used only while there is a backlog. |
| A tenth of its own | Too little in the one run. |
| `Statuses` shows a view again only if it has or had bad news | Kept, since it only deletes work. Showing had two thirds of that class's samples. **Not timed by itself:** these leaders had no clients. |
| Bundles for what is far behind | Not built. Cutting segments was 1.3% of the full leaders' loops, and taking them costs as much as sending. |

The slowing flags also take away the processor's SHA instructions, so taking bulk costs more here than it should. Counting bulk towards gathering was not timed by itself either. A slowed domain's outage is also not a federation's: this has 31 peers and no incident.
Four more runs with over twice the typing are left out, because the stand-ins were full and typists waited for 11 s in all of them. They caught up in 24 s as before, 17 with a fifth, 29 with a tenth, and 20 by gathering.

## Cause 4: a busy host bore all of a member's overload

In two stalls a packet arrived on time and waited in the member's own queue, for 28 s at d41 and 24 s at d42. Both leaders were overloaded, and in the next seconds other peers' packets waited 0.2-11 s.
Peers took turns of 4 KB. The incident's host had a whole credit queued, which is some fifty turns, while a quiet peer needed one.

A peer's turn now grows by 4 KB for each 250 ms that its oldest live packet has waited, up to sixteen times. Serving in order of arrival would let a peer that ignores its credit delay everyone.
In `PacketQueueTest`, 200 quiet peers each wait 0.4 s, and a busy one's 200 KB took 20.8 s. They now take 3.2. That this was the stalls' cause is an inference from their traces.

## The goals of `federation.json`

| Goal | Measured on the whole | Floor | Designs built | What stands in the way |
|---|---|---|---|---|
| Each group's p99, 150 ms | Writers 360-930 ms, and the incident 1.9-2.1 s, before these fixes. With pages it was never run. | [93 ms](full-size-third-series.md#the-whole-federation): the relay, and the quickest commits | [Signing at once](signing-at-once.md), [one scheduler](one-scheduler.md), [a crowd's signatures](a-crowds-signatures.md), and the above | Of the samples, 86% passed a machine that lost over 15% to its host. Those that lost under 5% had 138 and 164 ms. And one core is too little for some: d5 to d7 apply 7,300-9,000 versions a second, and the incident's members were 74-87% busy. |
| CPU, 3 ms a keystroke | 4.7. An average domain alone takes 3.15. | [About 1.3](checking-once.md#measuring-it) | [Checking once](checking-once.md). [Tags and tables](tags-and-tables.md) lost. | [The profile is flat](an-average-domain-again.md#where-it-goes), and each further 1% costs most of a millisecond of p99. History that starved was not paid for in that run, so the figure may now be higher. |
| Those who never left, 200 ms | 36 s, before these fixes | The same 93 ms | [Bundles](bundles.md), and the above | The 36 s were the stalls of the first cause, by inference. What is left is the cost in the table above: a full leader has no time to spare for a return. |
| Both catch-ups, in 60 and 600 s | Missed, before these fixes | With a fifth of the loop for work that needs 5%, a third of the outage, if the fill is left out | The same | The whole has not run again, and [a part](full-size-last-runs.md#a-part-of-the-federation) took 11 and 68 s. The slowed leader needed 1.8 and 3.1 times its outage. The first deadline allows twice, and the second ten times. |

The load tool asks that what was typed before a return be on any one node of each member by the deadline, watched or not. So a node that was behind before the outage fails it whatever the outage did.

## Wrong guesses

- **The pace.** A link's pace that has been cut to its floor grows slowly at first, which would also end in a burst. But the stalls begin at once, in the middle of live traffic,
  and the shared paces stood at 3-11 MB/s on the full leaders and 41 MB/s on the host.
- **A lapsed interest.** Each submission renews it, and the members never stopped typing.
- **That a focused run of `federation.json` would reproduce it on one machine.** It takes 45 GB. And under a smaller copy's load a quick core was 35% busy, with the stand-ins already full.
- **The feed's order.** The time shows as the feed's only because that is where a change waits for credit.
- **A member that falls behind first.** d31 and d28 were in step until the moment that they stopped.

## Not explained

The 12.7 s in a feed of `giant.json --typists 16` was not looked into.
