# History that stays behind

In the first whole run of `federation.json` (build 52c184fd, 200 real domains, most on one-core nodes), some members
of the incident stood 20-70 s behind, some keystrokes took 590 s to be saved, and both catch-ups missed their deadlines.
Three causes were found. Two were reproduced in the simulation. The first is fixed. The second's fix is `benchmarks/variants/unfinished/urgent-answers-pass-bulk.patch`, since it changes when a copy counts as current and has had no new seeds. Neither has run at full size. The third is open.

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

One limit remains, and is untested. Each packet with a position leaves a task that waits for all earlier packets, and at 65,536 tasks the
connection starts again. At the incident's rate that takes a bulk packet that waits ten minutes. The log then wrongly says that the peer
"leaves too much unacknowledged". Keeping only the newest waiting position would remove it.

## Cause 2: answers and holes waited for bulk

This one was found in the code, and the run's data cannot tell how often it struck. A follower took an answer, and looked at a hole, only once
every earlier packet had been handled. Suppose that a long history has begun to come as bulk, and someone opens it. The urgent want
`continues` the old one, so the host sends only the rest, which waits for the part in the bulk queue. So does the answer that would have had it asked for again.
d28 parked 485 MB of segments out of order in 600 s, and d20 153 MB.

An answer in a live or urgent packet, and a hole in a conversation that someone waits for, now wait only for earlier bulk to arrive. What is still queued is asked
for again, so it may come twice. Positions, listings and bundles wait for everything, as they must. In the simulation an open stayed at version 1 of 9,001, and
is now whole within 5 s (`StarvedBulkTest`); a hole is filled within 2 s (`HoleBehindBulkTest`).

The other way was to move a peer's bulk into the urgent line whenever something waits for it. It was not built: every open would then let a credit of bulk past a full leader's keystrokes.

## Open: a full leader has too little time for bulk

**The fixes do not make the catch-ups meet their deadlines.** The table above is unchanged by them. Among the hosts named in the examples of
copies left behind, d28, d32, d31 and d49 come first. Links and conversations take fair turns, and there are too few turns: d28 sent a seventh of what d20 did.

Profiles of 20 s from three full leaders (d5, d6, d7) have 11,013 samples on their loops:

| | Samples | Of the loop |
|---|---|---|
| All work that is not live | 811 | 7.4% |
| Sending bulk | 216 | 2.0% |
| Taking bulk | 190 | 1.7% |
| `Statuses`, which works out again whether open copies are behind | about 300 | 2.7% |

The agenda divides the background's time by owner. Sending and taking bulk have one place between them, and `Statuses` has another, and more to do the longer
a node lacks history. Things to try, none of them measured:

- Show a status again only if the leader's answer about it has changed. That might give bulk two thirds more time, which is not enough alone.
- Raise the least share while bulk has waited for over some seconds. A full leader's keystrokes would pay for it.
- Let a leader whose bulk is old count as overloaded, and ask for gathering. At the end of every phase d28, d32 and d49 asked for none.
- Send what nobody watches in bundles once it is far behind. Over half of the cost of sending bulk is reading and joining blocks for one peer at a time.

The load tool asks that what was typed before a return be on any one node of each member by the deadline, watched or not. That is a fair reading of
"caught up", but a node that was behind before the outage fails it whatever the outage did. Idle cores on a machine are no help to a node that has one.

## Wrong guesses

- **The pace.** A link's pace that has been cut to its floor grows slowly at first, which would also end in a burst. But the stalls begin at once, in the middle of live traffic,
  and the shared paces stood at 3-11 MB/s on the full leaders and 41 MB/s on the host.
- **A lapsed interest.** Each submission renews it, and the members never stopped typing.
- **The feed's order.** The time shows as the feed's only because that is where a change waits for credit.
- **A member that falls behind first.** d31 and d28 were in step until the moment that they stopped.

## Not explained

Two stalls begin otherwise: a packet arrives on time and waits in the member's own queue, for 28 s at d41 (139 s) and 24 s at d42 (362 s).
d41 was overloaded for 52 s then, and kept from running half of the time. Peers take turns there by bytes, which would give a busy host
no more than a quiet one, but that is a guess. Neither fix is aimed at these.

The 12.7 s in a feed of `giant.json --typists 16` was not looked into.
