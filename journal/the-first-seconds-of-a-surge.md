# The first seconds of a surge

This follows [credit-and-pressure](credit-and-pressure.md), which ended with stages that did not add up to the time of a save, and with a guess about parked segments. The trace gave no support to that guess.

## Counting first

Histograms of stages could not say which waits belonged to the same keystroke. So a throwaway build logged each delta of a hundred ordinary conversations at six places, from its node to each follower's log,
and each node's gathering level. The runs were `surge.json` cut to 10 s of surge, on 22 cores of a machine that was also compiling, so they compare only with each other.

| Seen | Cause | Change |
|---|---|---|
| A few deltas first left their own domain after 4.6-5.6 s, with credit and pace to spare | A bug. A keystroke leaves before it is in the outbox. If its predecessor could not, for lack of credit or because it was a paste, it was taken for sent, and only the retry found it. That also cost 2 s without any load. | `Submitter` notices when the outbox holds an earlier delta than the one it began with |
| No live credit for 0.7 s | A window began at 48 KB and only doubled each round trip | An idle peer gets up to 512 KB |
| Unwatched history 6-12 s late | [The pace](what-passes-for-a-queue.md) | |
| The level stayed 0 for two seconds, while each hop took 200-400 ms | It needed 300 ms of evidence, and a sample counted for at most 50 ms however slow the loop was. The loop's average load also took a third of a second to rise. | Long gaps in a row count in full, and one busy sample is enough to start watching |
| Clients learn the level only from an answer | Answers are what is late | A client whose oldest delta is 100 ms overdue, and not even held, gathers until an answer comes |

| Build, seed 1002 | `steady` p99, longest | `flood` p99 |
|---|---|---|
| The first change to the pace only | | 5.9 s for all groups |
| With the bug fixed, the other changes to the pace, and the client's rule | 2.5, 3.8 s | 3.1 s |
| All five | 1.8, 2.9 s; 1.5, 2.0 s with seed 1003 | 2.2 s; 2.0 s |
| All but the client's rule | 2.2, 3.6 s | 3.0 s |

One run each. Only the client's rule was measured alone.

## What is left

For about three seconds 10,000 clients connect, open 8,000 cold conversations and send their first deltas through code that has not been compiled for this path. A p99 of 1 s over 30 s allows 0.3 s of that.

We considered making new opens wait, as the design suggests, and did not build it. The opens are done before their typing arrives, so no feedback could slow them; it would take a fixed rate, which an idle server would
pay too. And the work is only moved. By our estimate the opens need 2 s of each leader's loop, and typing gathered for 700 ms leaves a quarter of it, so the last would wait 8 s.

## The same trace on a failover

A test's wait after a host's leader was cut off moved from 390 ms to its limit of 400. Over twelve phases of the heartbeat it was either about 290 or about 380, before that change and after.
The slow case was a race. The writer's domain resent its delta and the new leader ordered it, a moment before a reader's domain had said what it watches. The reader then had to ask.
A new leader now sends a peer the watched changes of its term when that peer subscribes. The twelve waits are 280-320 ms.
