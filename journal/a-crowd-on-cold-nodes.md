# A crowd on cold nodes

This follows [what-passes-for-a-queue](what-passes-for-a-queue.md).

## The problem

In the warm-up of [the second full run](the-second-full-runs.md), the incident's keystrokes waited up to 8.6 s, on a link of 1 Gbit/s. Its host's pace had fallen to 280 KB/s,
and the crowd was paced although it was meant not to be.

We reproduced it in the simulation: 95 typists on 19 domains make 1,000 keystrokes a second, and for their first 3 s every hop is 100 ms slower, whatever is sent. Two hops then take about 300 ms, and afterwards 95.
The reader fell 2.4 s behind, and was still behind 4 s after the delay had gone. With three stalls of 600 ms at the host as well, it fell 4.7 s behind. The full run kept no trace that shows which of these causes it met:

1. **A crowd that was paced once stayed paced** until the pace had caught up with it. Every crowd is paced for its first second, so a false queue in that second was enough.
2. **A link that seemed thin stayed so for 30 s,** however high its pace grew.
3. **A stall looked like a backlog.** More than four keystrokes of one writer in a row began the trial again. Typists make that many in 0.6 s.

## Options

How far the reader fell behind at worst, after the first second, in ms. The last column is the others' p99 during the import of `own/thin-import.json`, seed 7101, with everything on four cores. Each is one run.

| Rule | Slow hops | And stalls | Thin import |
|---|---|---|---|
| Before | 2,395 | 4,750 | 292 |
| A crowd leaves the pace when its trial ends, and every 250 ms while in doubt | Not run | 2,411 | |
| And a backlog is a run of over 16, as in `Intake` | 530 | 1,049 | **655** |

The import failed because **its writers passed for typists.** We had allowed a typist 6 KB/s, as "a held key". That is over 80 keystrokes a second, and these importers made 57.
So the first cause had been the thin link's real protection, and the new rule sent the import unpaced, with copies, four times a second even while the pace was keeping up with it.

We then modelled such an import: 64 writers in four conversations, at fixed rates, on 3 Mbit/s. The others' p50 and p99 in its first 6 s, in ms:

| Rule | 45 deltas a second each | 60 |
|---|---|---|
| Before | 885, 1,605 | 225, 1,240 |
| Typing leaves the pace when its trial ends, or after waiting 500 ms | 1,580, 1,830 | 1,375, 2,555 |
| And a typist makes 3 KB/s | 1,085, 1,825 | 540, 1,400 |
| Only after waiting 500 ms. A typist makes 1.5 KB/s, and all share 8 KB/s more, not 16 | 905, 1,960 | 225, 1,240 |
| **The same after 250 ms** | 1,140, 1,730 | 385, 1,330 |

## What we chose

**What was only typed leaves the pace once it has waited 250 ms.** The rule does not ask why the crowd was paced, so it covers the trial, a link wrongly taken for thin, and a pace that is still recovering.
It does nothing while the pace keeps up. A paste or a backlog never leaves with the keystrokes: `Typists` remembers the last version that was not typed.

Beside it, a typist's rate is now a person's, the two definitions of a backlog are one, and a link is not thin while its pace is over 2 MB/s.

| `ColdCrowdTest`: 44 typists on 11 domains, ms behind | While hops are slow | 1-2 s afterwards |
|---|---|---|
| Before | 1,122 | 506 |
| After 500 ms | 790 | 582 |
| **After 250 ms** | 548 | 328 |

Real runs on four cores, p99 in ms:

| | Seeds | Before | After | Goal |
|---|---|---|---|---|
| `own/thin-import.json`, during the import | 7101, 7103 | 292, not run | 299, 322 | 400 |
| `own/thin-links.json` | 7102, 7104 | 222, 218 | **284, 293** | 300 |
| Of that, its crowd of twelve | | 254, 234 | 338, 355 | |
| Its other writers' readers | | 204, 207 | 211, 225 | |

**`thin-links` is worse,** though within its goal and the 217-356 of earlier runs. Its crowd was paced about three times as often, at a pace of about 100 KB/s, and waited 75-94 ms for it on average, against under 2.
The 250 ms rule was seldom reached. We have not found which change did this. The stricter typist's rate is the first to try.

We did not delete the trial or the thin link's rule. Without them an import's first moments go unpaced, which [cost 0.7-1.5 s](what-passes-for-a-queue.md#a-crowd-should-not-be-paced).
Nor can what a link has carried decide: a cold host has carried nothing yet.

## Not cured

- A crowd on a wide link can still be paced, in its first second and while the link seems thin. That now costs it up to 250 ms.
- Keystrokes behind a large paste or a backlog wait until that has been sent at the pace. If they are then over 3 s old, they too go at the pace. A stall of over 2.4 s makes such backlogs of the incident's typing.
- Writers that are as slow as people can overfill a thin link, before and after. In the model, 30 deltas a second each gave the others a p99 of 3 s before. Unpaced frames ask for no reports, so the link is seldom found to be thin.
- The full federation has not been run with this.
