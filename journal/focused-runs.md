# Seeing the largest domain's load on one machine

## The problem

`federation.json` fell behind on 824 cores, at one loop in 600: domain 0's leader. It was 63% busy at
half the typing, and 97% at all of it. No rehearsal had shown that. `own/large-domain.json` has the
same edits a second and kept up, because it has 12 peers and most of its keystrokes bear one signature.

## Options

| Option | Verdict |
|---|---|
| A smaller scenario with the same rates | That is `large-domain.json`. Each one forgot some cost. |
| Record a full run's frames and play them back | Not tried. It needs a full run for each change of protocol, and a recording does not react to a slow receiver. |
| Stand-ins that imitate the protocol | Not tried. It is a second implementation, and the protocol was about to be rewritten. |
| Production nodes, with every member of domain 0's conversations | On paper 213,000 followed edits a second, a third of the full run's work. It does not fit 32 cores. |
| Production nodes, with only the members that domain 0 can notice | Chosen. |

A stand-in is the whole `Node`, not only `Domain`, so clients and the audit reach it as they reach any
other, and no wiring is written twice. It differs in its storage alone: log writes are timed, not
synced. The rig ran unchanged on version 2 of the federation protocol.

A real host keeps one reader on each stand-in that has any, since what a host sends depends on
whether a peer is watching. A stand-in's other readers cost the real domain nothing.

## Does it show the same thing?

Domain 0 in focus, on an idle 32-core machine, with the full runs' JVM options and no history. Each
row is one run, of 30 or 40 s after as long a warm-up.

| Servers | Typing | Nodes pinned | Leader's loop | Edits/s applied | Frames/s in, out | `delivered` p50, p99 | Stand-ins' cores |
|---|---|---|---|---|---|---|---|
| The full run | Half | | 63% | 9,400 | | 164, 285 ms | |
| Protocol 1 | Half | 3 cores each | 64% | 9,400 | 13,900, 14,000 | 140, 216 ms | 14.4 |
| The full run | All | | 97% | Falls behind | | | |
| Protocol 1 | All | 3 cores each | 89% | 18,900 | 10,300, 11,200 | 297, 724 ms | 16.8 |
| Protocol 1 | All | No | 100% | 9,900: falls behind | 14,800, 4,800 | 22, 49 s | 18.9 |
| Protocol 2, first draft | All | No | 99% | 13,500, as clients gather | 3,800, 6,400 | 261, 815 ms | 19.6 |

The pinned run at full typing misled. It left 23 cores for all else, which used 21. The stand-ins
probably stretched their rounds: the leader got fewer frames than at half the typing, and kept up. With the
nodes unpinned it fell behind, and `saved` had a median of 166 ms, against the full run's 157-161.
One run of each cannot rule out chance, since a leader at 89% is near the edge.

## What went wrong

- I expected stand-ins to be cheap. Each takes 70 to 100 ms of CPU a second, and twice the typing
  adds only a third. Their profile is flat, like a real node's. So the full typing takes 26 cores of 32.
  A collector with pauses might be cheaper, but the pauses would count as latency.
- Stand-ins were first started on virtual threads, all at once. About one start in ten hung, with
  threads waiting on classes that others were initialising. One node now starts first, and the
  rest on platform threads; 36 starts in a row then came up.
- On a machine that others were using, half the typing had a p99 of 1.5 s in one run and 29 s in
  another. A loop's busy share is by the clock, so it includes waiting for a core.

## Meters

Stage histograms, queue meters and counters belong to the loop. Every part already holds its loop, so
none needs a new parameter, and they outlive a term and a rebuilt store. A registry passed down from
`Domain` would have changed a dozen constructors. The load tool parses `/metrics` and knows four names in it.

Stages are timed within one node. Following a keystroke across nodes would need a time in every frame
and clocks that agree to well under a millisecond. The hops are what is left of `delivered`.

## Clients like browsers

`--like-browsers` is off by default, because the scenarios' goals were set for the load that
FORMAT.md defines, and runs must compare with earlier ones. Its cost has not been measured.

## Work that takes time in the simulation

Under the overload fault each task occupies its process for a fixed time, and the others queue. Cost
by task, not by byte, matches the finding that cost follows wake-ups: a node that batches more
recovers. It does not model one very large round. Other runs keep free work, so that they stay fast.
