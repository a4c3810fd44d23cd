# 6.4: The pace took stalls, and one peer's queue, for a queue on its own link

**Found by** the project's own runs: see [what-passes-for-a-queue](../what-passes-for-a-queue.md). It had been shown only in a model of the pacer.

## Stalls

**Shown** by `tests/system/servers/keystrokes_wait_on_a_link_that_stalls.py`. A proxy holds the host's frames for 60 ms at a time, and for two thirds of all time. Pastes go to eight peers over 1 Gbit/s.
The pace fell to 257 kB/s, and keystrokes waited up to 7.5 s. With one peer it did not show, in four tries: that peer reports only the least delay of the frames that a stall lets go.

**Cause.** A few long reports in a row were a queue. The frames of a low pace, or of one among many links, can each meet another stall. Every false cut made them sparser still.

**Fix.** A queue that the pace has made does not shrink before anything is cut. For 10 s after a delay has, `StandingQueue` asks for twelve long reports that came apart, or three rises in a row.
The same script then gave 1.3-1.7 MB/s, and waits of at most 0.4 s.

| In the model, eight seeds: share of 200 Mbit/s, and the p99 of the queue made | Before | After |
|---|---|---|
| No stalls (100 Mbit/s) | 93%, 20 ms | The same |
| 60 ms, with gaps of 30 | 4%, 2 ms | 89%, 28 ms |
| 30 ms, with gaps of 30 | 41%, 11 ms | 89%, 22 ms |
| 200 ms, with gaps of 100 | 59%, 67 ms | 85%, 61 ms |

**What failed.**
- Taking a delay that falls by half for a stall's end gave 1-14%, and raised the queue's p99 from 61 to 104 ms on a long link.
- Learning for how long stalls had lately lasted, and waiting three times that, gave 83%. But real queues then grew to 0.1-2 s.
- Counting reports alone let blocks of 64 KB queue for 4 s on 3 Mbit/s. Hence the rises.

## One slow peer

**Shown** by `tests/system/servers/one_slow_peer_holds_up_keystrokes_to_others.py`, while looking for relatives. One peer caught up over 256 kbit/s, and a keystroke to another waited 7.6 s behind two pastes.

**Cause.** That peer's queue cut the pace that all links share. One peer's reports cannot tell whose link is full.

**Fix.** `SharedPace` remembers whether a second peer saw the queue. If none did, the cut passes to that peer's own pace as soon as it would hold up something urgent for another. The wait was then 1.0 s.
A cut's pause is also at most a second. It was up to four round trips, which a relay can make minutes.

That last case showed only in the model. On the old programs, frames held for 120 s, or delayed by 5 and 10 s, kept another peer's keystrokes for at most 1.1 s.

## Two slow peers

**Shown** by `tests/system/servers/two_slow_peers_hold_up_keystrokes_to_others.py`. Each confirmed the other's queue, and a keystroke to a third waited 4.7 s.

**Fix.** While the pace is below its first, a link that has not met the queue in 30 s is not held up for it. The cut is divided among those that have, if they are at most eight. The wait was then at most 1.3 s, in four runs.
`SharedPaceTest` had asked that two witnesses hold up all. It now asks that of nine, and of a third that has met the queue too.

**Cost.** If the queue is the host's own, each such trial overshoots. On a host's link of 1 Mbit/s, filled for two peers and with pastes to a third, the longest wait of keystrokes to a fourth rose from 0.5 to 1.2 s, in one run each.

**What failed.** Counting any report of over 50 ms as a witness, to make trials rarer. On busy cores a keystroke then waited 7.2 s, probably because the third peer had made such a report.
So one that reports a like delay within 2 s of a cut, for a reason of its own, can still wait with the thin ones.

## `hot.json` at `--rate 5`

One run each, of 10 or 15 s, with every process on the same four cores of a busy machine. Every promise held in each.

| Run | Actions a second | Wait for the pace, p99 ms | Delivered, p99 and longest, ms |
|---|---|---|---|
| Four real domains, `--typists 0.1`, before | 1,000 | 12 | 289, 626 |
| The same, after | 1,000 | 16 | 333, 574 |
| 30 domains, `--focus 0 --typists 0.1`, after | 1,000 | 57 | No samples. Saved: 523, 762 |
| 30 domains, `--focus 0`, after | 10,000 | No samples | 25,068, 34,468 |

So writers of 33 keys a second are paced as an import, and that cost them little. The last run says nothing either way: its cores were full, the load tool itself was 1.3 s late, and no paced send
was completed in its 10 s. On a larger machine it was as slow, for another cause: [42.1](42.1-small-formats-paced-as-long-work.md).

## Tests and cost

`PacerTest.aPaceThatStartsAmidStallsStillGrows` and `aDelayOfMinutesStopsThePaceOnlyBriefly`, and `SharedPaceTest`.

On a link that stalls, a real queue is believed later. In the model its p99 rose from 38 to 55 ms with one peer on 200 Mbit/s, and from 319 to 651 ms with large blocks on 3 Mbit/s.
