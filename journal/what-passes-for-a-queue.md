# What passes for a queue

This follows [pacing-by-timed-frames](pacing-by-timed-frames.md).

## The problem

Three results had no explanation: one run of `hot.json` fell 12 s behind, the full backfill's pace fell from 98 to 11 MB/s, and in
`surge.json` urgent history waited 5 s. Then a run focused on the incident's host, on separate machines, showed the shared pace falling from
31 MB/s to 50 kB/s on a link of 1 Gbit/s, while 2 MB/s of unpaced frames crossed it without trouble. Everything typed in the incident waited for that pace.

We had been adding one rule for each false queue that we met. This time we modelled the pacer alone: a first-in, first-out link, a sender that could fill
30 MB/s, and stalls of random length that hold every frame and then let them all go. We also logged each link's pace, credit and reported delay four times a second in a real surge.

## Stalls

The old rule cut after two long reports, if no short one had come for an eighth of a round trip. But a stall is itself a silence, and it ends with
a burst of long reports, so it always met that rule. What tells the two apart is that **a stall's reports come all at once, and a queue's keep coming.**

Share of the possible rate that was sent, for two or three seeds. On real links, also the queue's p99.

| Rule | Stalls of 30 ms every 200 | 200 ms every 1,000 | 30 ms every 30 | 100 Mbit/s | 2 Mbit/s |
|---|---|---|---|---|---|
| Before | 47-73% | 4-51% | 0% | 92%, 18 ms | 92%, 45 ms |
| Long reports must keep coming for an eighth of a round trip | 83-91% | 54-75% | 1-4% | 92%, 17 ms | 93%, 35 ms |
| For half of one | 90-96% | 72-73% | 3-11% | 94%, 20 ms | 94%, 36 ms |
| For a whole one | 97-98% | 73-76% | 54-64% | 95%, 23 ms | 95%, 39 ms |
| **Half, but two while the rate is under 85% of what the link has just carried, and quick growth back to that** | 97-99% | 80-84% | 20-82% | | 96%, 35 ms |

- Our first form multiplied the least delay of the run by its length. One barely long report at the start then hid a queue of 400 ms.
- Quick growth that could pass the proven rate overshot a thin link again and again: `own/thin-import.json` stayed at 300-590 ms. It now stops there.
- Lowering the proven rate at each cut looked right, and took the third column back to 8-24%.
- Not cured: a pace that starts while half of all time is stalls stayed at 1% in one seed of two. Nothing is proven yet, and it sends too seldom to collect evidence.

## Busy loops

In the real surge the delay was no stall. Loops that were 87-94% busy added 10-45 ms to every frame, and the pace sank to 160 kB/s. The old excuse of 75 ms began only once a node asked for gathering,
which that node never did. Each end now takes off 3 ms times its busy over its idle time (`LoopLateness`). And the pace never falls below half of the live traffic, which replaces a refund that
had lost most of what it was meant to give. Together, on the same machines and seed, the pace was 2.3-4.2 MB/s. The typists' p99 did not improve with it (1.2 s before, 1.6 after, one run each),
because it was set elsewhere: see [the-first-seconds-of-a-surge](the-first-seconds-of-a-surge.md).

## A crowd should not be paced

A conversation was *heavy*, and paced, above 8 kB/s. That put 300 typists in one class with an import. But an import slows down when it is paced and typists do not, so each mistake of the pacer
went straight into the p99 of the busiest conversation. A crowd's keystrokes now go at once, as everyone else's do (`Typists`).

| When a crowd is unpaced | `own/thin-import.json`, others' p99 |
|---|---|
| Never (before) | 363, 354, 249 ms |
| Each writer's first 6 kB/s is free | 1,512 and 691: an import's first moments look like typing, and filled the link for 1.3 s |
| Only after a second in which all its writers stayed under that | 317 and 1,445: on a slow machine the importers were slow enough to pass |
| The same, unless a queue of 50 ms has stood on our own link while it carried under 2 MB/s | 316, 297, 452 |
| Also no copy of a paced packet that takes over 25 ms to send | 343, 309, 417: no gain, so it was taken out again |
| **Instead, heavy after a burst of 3 KB, not 8** | 333 for the third seed, and 269 for a new one |

By our estimate an import's first 8 KB were 75 KB on each link, since its first entries each travel alone, with a proof and a copy. `own/thin-links.json`, whose twelve typists in one message are a crowd, gave 253, 217 and 226 ms along the way.

Once the crowd was unpaced, `stale.json` showed the other side. A returning backlog makes the conversation heavy, and its typists' keystrokes then moved to a pace of 328 kB/s that had never had to grow.
Their p99 was 218 ms. A pace that has met no queue for 30 s now starts at four times the live traffic. With the same seed it was 99 ms, and catching up took 3.2 s instead of 3.9.

## A longer path

`own/idle-bursts.json` waited up to 2.4 s, and we had blamed its timeouts. A trace showed lost frames arriving by repair, 600-900 ms late, and never by the third copy that such a link is meant to get.
The links had connected before their delay was set, so the receiver took 300 ms for a standing queue and asked for one copy. Its least delay crept up by a thousandth of the time, so that lasted minutes. Any
path that grew by 40 ms did the same. A step that then stays level for 4 s is now a new path.

| | p99 | Longest wait | Frames for a keystroke |
|---|---|---|---|
| Before, seed 1011, 150 s | 1,293 ms | 2,408 ms | 7.5 |
| After, seeds 1011 and 1016 | 773, 700 | 1,560, 1,485 | 14.7, 15.1 |
