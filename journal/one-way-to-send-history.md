# One way to send history

## The problem

History reached a follower in three ways: pushed live, refilled after a missing receipt, or pulled after a list. Each had
its own queue, timers and limits, and the hand-overs between them were where the waits were. In `surge.json` a leader past
its capacity dropped pushes, each drop became a lack, each lack a pull, and the pulls cost more than the pushes had:
30 s of overload made ordinary typists wait 36-42 s. With the [focus on the largest domain](focused-runs.md) the leader
took 14,800 frames a second and fell behind (p50 22 s).

## Options

| Option | Why not, or why |
|---|---|
| Keep the three ways, and add interest and credit to each | A fourth layer. Credit for pushes alone still drops them at the sender, and so still makes lacks. |
| A reliable byte stream for each link, such as QUIC from a library | The relay carries sealed frames, not UDP, and a stream makes a keystroke wait behind a lost paste. A queue of bytes also cannot merge: a slow peer would get every keystroke as its own signed segment. |
| **Reliable packets in any order, and a feed that queues conversations, not bytes** | Chosen. |

`Feed` knows, for each conversation with something unsent, the last version sent and an urgency. When the link has room it
sends the most urgent, from there to the head. A keystroke, a gathered change, a repair and a backfill differ only in
urgency. A slow peer gets larger segments, and never a hole. The follower's only request is a `Want`, which moves the last
version sent back, and `Fetch` has a named state for each thing that a want can wait for.

Loss is now the link's business alone (`Connection`, `SentPackets`, `ReceivedPackets`). When a connection ends, nothing is
carried over: both sides start from what they have stored. That one rule replaces separate handling of a restarted peer, a
new leader on either side, a long outage and a full queue.

## What went, and what did not

Gone: receipts, refills, doubtful links, lacks and their store, pulls, questions, look-ahead, and the separate bulk path
(14 classes). New: the handshake, numbered packets, credit, interest, wants and pressure.

**We expected less code, and got more.**

| In `link`, `host` and `follow` | Before | After the rewrite |
|---|---|---|
| Ways to send history | 3 | 1 |
| Files | 35 | 47 |
| Lines | 5,037 | 6,894 |
| Named constants | 130 | 158 |

The packages now also hold what they lacked: flow control, interest, work on spare cores, and meters.

## What failed on the way

| First attempt | How we knew | Now |
|---|---|---|
| A plain handshake, then subscribe, then list | `FailoverTest`'s 250 ms after an election failed: three round trips | Each end keeps an unused id as an offer, so a new leader connects in its first frame. The host resends the last moments' watched changes unasked, and signers stay in memory. |
| Probing each silent peer by itself | With 150 domains down, 135,000 frames a second went into dead links, against 15,000 at the peak | A leader has 200 probes a second for all its peers (`Prober`). |
| An answer to any want settled an inquiry into lost history | The simulation: an earlier want's answer lacked the hash | An answer names its want. |
| Copies of every urgent packet | They doubled a paste on a thin link | Only the last packet of a run is copied, up to 32 KiB. It is the one whose loss no later packet reveals. |
| Two copies on every link | Bursts of loss on long idle links made a wait of 2.24 s | A third copy leaves half a round trip later: 1.99 s. |
| Listing resumed only when an answer came | Review: over 6,144 fetches that wait for a signer would stall it | It also resumes when a fetch ends. |

See also [interest](sending-by-interest.md), [credit and pressure](credit-and-pressure.md) and [pacing](pacing-by-timed-frames.md).
