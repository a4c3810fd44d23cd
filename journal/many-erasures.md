# Erasing from 50,000 conversations

## The problem

A person who leaves may have written in tens of thousands of conversations, and a new period of retention can end as many. Typists must stay within 150 ms meanwhile, also during the scrub.
The first benchmark had never run. It timed HTTP posts over a clean relay, from threads that shared one interpreter with those that erased, and it erased no messages. `many_erasures_beside_typists` now has 40 typists on sockets, in a process of their own, and times each key from when it was due.

## What reading found

A peer is granted 200 *favours* a second, for what is costly and rare between honest domains. Each receipt for erased messages cost its host one, and a conversation has at least three.
So 50,000 needed at least 750 s, and all that time nothing would have been left for the peer's requests for signers. That figure is counted, and the old code was not timed.

| Option | Verdict |
|---|---|
| An allowance of their own | Still slow, and one more mechanism. |
| **No favours, and no costly answer** | Chosen. A favour guarded the signed plan, which answered a `PENDING` receipt. The host repeats that by itself, at its own pace. A member that returns can now wait a minute for it. |

A member pays a favour for each 16 KiB of a notice, and checks its signature only if it has room to read the history. That room went from 64 conversations to 256. The parts were not timed apart.

## The run

One run, on d706c535 with that change. Two domains of three nodes, each told that it has four cores and 16 GiB, with a relay of 35 ms, 10 of jitter and 1% loss. Both variants ran at once, on 32 cores of an AMD EPYC that otherwise were idle. The host took 7 s from them.

Whole conversations, at p50 / p99 / the longest, in ms:

| Phase | Seconds | Delivered, over one crossing | Saved at the host | Saved at the follower |
|---|---|---|---|---|
| Before | 15 | 47 / 56 / 81 | 5 / 10 / 35 | 90 / 100 / 107 |
| Asking, 16 at a time | 76 | 54 / 71 / 157 | 12 / 24 / 69 | 98 / 116 / 206 |
| Dropping | 37 | 49 / 58 / 149 | 6 / 12 / 18 | 92 / 104 / 186 |
| Scrubbing | 80 | 48 / 57 / 136 | 5 / 11 / 23 | 91 / 102 / 125 |

`find-text` then found the secret on none of the six disks.

**One person's messages have no figure.** By the audit log, all 50,000 were marked in about 55 s, and dropped at both domains after about 215 s. The run's limit of 500 s ended it some 150 s into the scrub, and a stack trace pushed its typists' figures out of the output that was kept.
It has run to its end only with 300 and 1,000 conversations, on an overloaded machine.

## What stands in the way

- Drops went at 30 a second at the host while marks were still coming, and at up to 650 afterwards. A reading that finds no room waits for the next pass over all that are due, and changed conversations go before that pass.
- A scrub makes histories blank one after another, each with several hops between threads. That is probably why it is slower than for whole conversations. It was not profiled.

Neither holds up a keystroke by design, so both were left.
