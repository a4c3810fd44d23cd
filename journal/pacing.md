# Bulk traffic paces itself by delay

The relay is first in, first out, and tells nobody its speed. Whatever queue a backfill builds, keystrokes
wait in. Loss cannot be the signal, since the relay drops only after two seconds of queue.

So receivers report one-way delay above the link's recent least, and senders keep the least of eight
reports, since jitter delays some frames and a queue delays all. There is one rate for each peer and one
for all, because 150 flows that each tolerate a small queue do not agree on what "no queue" is.

## What went wrong

**Catch-up could starve for good.** In the first everyday.json run over 1% of keystrokes waited until the
load stopped, up to 150 s. The likely chain, from reading and not from a trace: collector pauses at a
follower read as a queue, the rate fell to its floor, pulls timed out, and their late answers were thrown
away. Three changes, after which it did not recur: late history is used; a rate is cut only while it holds
something back; and live traffic earns bulk as many bytes again, so catching up outruns typing.

**A frame's own length read as a queue.** backfill-small.json took 58 s and used a third of its link.
Frames were a hundredth of a second's worth, and 40 KB takes 6.6 ms to cross two 100 Mbit/s links, which
with jitter reached the threshold. Frames are now a quarter of that, and their time is allowed for.

**The worst burst was not bulk.** The first second after the links healed had a live p99 of 727 ms. Fifty
returning typists submitted 3,000 held deltas, and the host pushed each to nine peers, twice, as live
traffic. A writer's backlog is now admitted at the shared rate, charged for what its pushes will cost.
Announcing such entries and letting followers pull them would be cheaper still, but would add a round trip
for everyone typing in the same conversation.

**Pushing into an outage.** A host kept pushing to twelve silent peers for the three seconds that it took
to give up on them, at three times its link's speed: live p99 was 4.4 s for that phase. A peer now counts as
absent after one timeout if 128 KiB have gone unanswered.

**Backlogs could starve too.** On one-core machines a killed leader stalled a fifth of all typing for 45 s.
By reading: a busy node's lag reads as a queue, the rate falls to its floor, and a writer with a backlog sends
new keystrokes behind it, so at the floor the backlog barely shrinks. Such a keystroke now earns three times
its size. That did not cure the stall, whose cause [lay elsewhere](failover-storm.md). Having the host also admit a slice of every
backlog at least twice a second did not help either, and raised backfill-small.json's live p99 from 147 ms to
626 ms on the same seed (commit e493cde), so that part was taken out again.

**A fixed allowance fed an overload.** At three times the everyday load the largest host spent 5% of its time
answering pulls, with no outage. It sent each peer 1 MB/s, so 65 ms of its own lag made every link look
unanswered. Pushes then held only heads, and the pulls, each block signed afresh, added to the lag. Waiting a
timeout before doubting a link cured that, and brought back the queue at the start of an outage (live p99 351 ms
over that phase, against 100). The allowance now follows what the link has lately carried, and this node's lag.

**A rate that was never tried.** The same run of backfill-small.json had 600 ms of queue for three seconds
(live p99 595 ms). By reading: while the host was short of CPU its rate grew with nothing to check it, and was
far above the link's when the code warmed up. The rate may now lead use by only half, and a cut also pauses for
the queue's length. Live p99 went to 113 ms, and catching up from 25.3 s to 29.8 s. The pause allows a gentler
cut, which won that back.

**Taking turns made everyone late.** Fifty returning typists' backlogs were admitted a slice each in turn, so all
ended together. Short ones now go first. A round also took only 7 ms of the pace, however long it lasted. With
both changes and the gentler cut: `returning` p99 305 ms (629 before), live 99 ms, caught up in 24.8 s. One run each.

## The constants

A model of one sender on a link of unknown speed (`PacerTest`), with 80 ms round trips and 10 ms of jitter.
Use of the link, and the p99 of its queue:

| Cut | Round trips to full growth | Tolerated | 10 Mbit/s | 100 Mbit/s | 1,000 Mbit/s |
|---|---|---|---|---|---|
| 0.7 | 40 | 8 ms | 68%, 30 ms | 68%, 28 ms | 76%, 18 ms |
| 0.7 | 120 | 8 ms | 74%, 21 ms | 74%, 18 ms | 72%, 13 ms |
| 0.8 | 40 | 8 ms | 81%, 30 ms | 81%, 28 ms | 80%, 19 ms |
| 0.8 | 120 | 4 ms | 82%, 14 ms | 79%, 10 ms | 35%, 0 ms |
| 0.8 | 120 | 8 ms | 77%, 21 ms | 80%, 18 ms | 83%, 12 ms |

At 4 ms, jitter alone trips the cut often enough to halve a fast link.

With the pause after each cut, 8 ms tolerated:

| Cut | Round trips to full growth | 10 Mbit/s | 100 Mbit/s | 1,000 Mbit/s |
|---|---|---|---|---|
| 0.8 | 120 | 83%, 19 ms | 84%, 18 ms | 83%, 11 ms |
| 0.85 | 120 | 87%, 19 ms | 87%, 18 ms | 89%, 11 ms |
| 0.9 | 60 | 93%, 24 ms | 92%, 23 ms | 91%, 15 ms |
| **0.9** | **120** | 91%, 20 ms | 91%, 19 ms | 91%, 11 ms |
