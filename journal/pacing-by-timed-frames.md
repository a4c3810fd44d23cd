# Pacing, by the frames that time the queue

This follows [pacing.md](pacing.md), for a link that [resends and grants credit](one-way-to-send-history.md).

## The problem

The relay is first in, first out, so a keystroke waits behind whatever bulk we sent before it. `own/thin-import.json`
imports a history over a thin link beside typists in other conversations. They waited for seconds.

Credit does not help: it measures the receiver's processor, and the queue is in the relay. The sender has to find the
link's rate from the delay that the receiver reports.

## Options

`BulkBesideTypingTest`'s simulated links, the typists' p99 in ms, each row on top of the last, over several seeds:

| Change | 3 Mbit/s | 100 Mbit/s |
|---|---|---|
| Cut the rate when any frame reports a queue | 970-1,390 | 145-195 |
| A tiny frame before each paced packet times the queue, and the next packet waits for its report | 215-380 | 210 |
| The rate may not exceed what was lately delivered by much | 140-265 | 135-260 |
| The first cut is to 0.62 of the rate | 140-195 | 80-100 |
| **Only those tiny frames count** | 130-145 | 90-100 |

## Wrong guesses

- **Any frame's delay shows the queue.** A 70 kB packet takes 140 ms to cross 4 Mbit/s, and the frame behind it reports that as
  a queue. The pace fell to 37% of the link and stayed there. On real processes the typists' p99 looked good (263 ms, from 617-660)
  while the import hardly moved. Only the frame that goes *before* a paced packet sees what earlier packets left.
- **A delay means that the link is full.** At the start of `surge.json` the delay is a busy leader's, on a link of 1 Gbit/s. The counters showed
  cuts of the pace in those seconds, and then urgent history waiting seconds for it. After a cut the rate grew cautiously for 120 round trips. Now, once it has passed 2.5 times the rate at the cut with no queue, the cut
  is taken as refuted and quick growth resumes. We first chose 1.3, and a thin link then overshot again and again: in `own/thin-import.json` the
  worse phase's p99 was 894, 1,052 and 466 ms, against 363, 354 and 249 with 2.5 on the same seeds. We chose it on that scenario, and never showed a gain in `surge.json`.
- **Ten packets a second keep bulk alive.** That was its guarantee while urgent history used the whole pace. It was enough for every test with four domains.
  In the full federation the incident's host had 199 peers to serve, its unwatched conversations fell over a minute behind, and the run missed a deadline.
  Bulk now earns a byte for every two urgent ones. With the focus on that host, one run each, bulk's wait fell from a p99 of 14 s to 4.5 ms
  (with the change to urgent slices in [credit-and-pressure](credit-and-pressure.md)). One byte in four failed `SharedLinkTest`.
- **Two slow reports in a row mean a queue.** In the full `backfill.json` the host's pace fell from 98 to 11-18 MB/s, and it took 497 s. With 150 busy
  receivers and thousands of reports a second, two in a row are often slow. In `PacerTest`, one slow report in ten takes 50 MB/s down to 5.
  A queue on our own link delays every peer, so a cut now also needs an eighth of a round trip without a quick report. The full backfill has not been run since.
