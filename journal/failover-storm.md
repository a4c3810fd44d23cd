# A failover is cheap; its clients are not

In faults.json the election took 0.1 s, and the simulation, where work is free, put the worst keystroke at
0.45 s. On real processes a killed leader of the largest domain cost up to 10 s, and a paused one 16 s.

The failed node's 2,300 clients all went to the same neighbour and resumed two conversations each. Each
resume loaded and checked a document, a millisecond or so, and those thousands of loads queued ahead of the
few dozen clients who were typing. Clients that waited 1.5 s for a welcome tried the next node and did it all
again: 39,815 such attempts in one run.

Nearly all of those clients had missed nothing. One that resumes with the hash of the head already has the
document, so it is now told `Resumed` at once, and nothing is loaded until the conversation next changes or
the client types. Membership is checked then, before anything is shown. The load tool also now spreads a
node's clients over both others.

## On one core, a failover fed itself

With each node on a one-core machine, a killed leader stalled keystrokes for up to 83 s. Three guesses,
all about the pacer falling to its floor, had cured nothing. So each node logged its queues and its
threads' CPU twice a second, on four domains whose largest was as loaded as that run's victim. The old
code stalled there for 8-30 s, and the pace was never cut. The twelve-domain run was not traced.

| What the trace showed | Change |
|---|---|
| Frames from the relay got 3 ms of each turn, and turns took 50-100 ms. Up to 14,500 frames waited. | While frames wait, they get as long as everything else took. |
| A new leader greeted a peer for each frame that it could not open. Greetings and replies waited in that queue, and each made its receiver send everything again: eight times a peer, and up to nine times the usual deltas. | A reply counts once, and a greeting by when it arrived. Timeouts add the age of the queue. |
| Peers pulled, block by block, what the leader had ordered before they answered its greeting. | It keeps those pushes, up to 256 KiB. |
| No client got in for five seconds. Each gave up after 1.5 s in the queue, and its handshake was then done for nobody. | A client that has lost a node waits 3 s, or up to 13 s if it is idle. |
| A busy node took 40 clients a second. Netty's epoll transport accepts one connection a turn, unless told to ignore how many bytes that "read". | More in longer turns, up to eight. |
| The compilers took nearly as much of the core as the loop, since a follower has never run a leader's code. | They now run at a lower priority. |

The fifth was found last. Three earlier settings of the accept limit had "changed" it, and had done nothing.

`own/failover.json`, one run a line. Each cell is the phase's p99 and its longest wait, in seconds. Other
work made keystrokes cheaper meanwhile, so not all the gain is from these changes.

| Code | Killed | Paused | Cut off |
|---|---|---|---|
| Before (6024bca) | 7.1, 13.3 | 11.9, 20.1; and 26 in the next phase | 17.2, 20.4 |
| All but the fifth change | 1.8, 8.6 | 13.0, 22.9 | 5.3, 9.6 |
| Nearly the same | 2.1, 11.6 | 2.4, 9.3 | 1.0, 5.0 |
| All, and the leader turns a crowd away | 3.6, 9.3 | 3.3, 9.5 | 4.8, 10.1 |
| **All** (c99955e) | 2.8, 5.3 | 2.6, 7.0 | 6.4, 12.9 |
| The same | 2.8, 4.9 | 4.2, 11.1 | 5.7, 11.3 |

Clients stay where a fault sent them, so the later columns depend on who leads next: the node that was cut
off sent away 700 clients in the third line, and 2,800-3,400 in the lines around it. Accepting faster
halved the longest wait after a kill, and raised its p99, because the new leader has less time left.

Turning the crowd away from the leader, for its follower to take, looked right: the leader took 40
clients a second, while its follower took 190 and then stood idle. But the follower became the limit, and
typists who were turned away went to the back of its queue. It was taken out.

What is left is arithmetic. A client's TLS and WebSocket handshakes take about 2 ms of the loop on these
machines, and more in the tunnel, so two busy nodes take about 250 clients a second. Clients therefore come
in order of how lately they were active. One whose conversation wakes meanwhile waits its turn.

## Noticing silence without paying for it

A paused node's clients used to notice after 3.6 s. Heartbeats every 0.4 s would be 18,000 writes a second
on the largest domain's nodes, and even at 2.4 s they were 70% of such a node's writes.

So each frame promises the next. Typing keeps the promise at 650 ms and supplies the frames itself. After
it stops, three heartbeats lead back to the idle gap, which grows to keep within 1,000 a second. An overdue
client does not leave: it opens a spare socket, and keeps whichever node it hears first. A false alarm then
costs one handshake, and a client with a poor network keeps its connection.

The price is that an idle reader of a silent node, whose conversation wakes just then, waits up to 3 s, or
8 s among 7,300 idle clients. A standing second connection, over which a sibling reports the failure, would
remove that and the handshakes too. It doubles the sockets, and was not tried.

Followers now miss a steady leader after 0.4 s instead of 0.75. At first that deposed the leader in two of three
runs, within half a minute of its start, so a new leader gets the old patience for 25 s. In the simulation
the worst keystroke waits 0.14-0.36 s when a leader is killed and 0.53-0.61 s when it is paused.

Once the whole test machine froze for 1.5 s, and every node took that for its siblings' silence and sent
all its clients away. Nodes and clients now leave their own freezes out of the count.

Both timings, and where clients stay, have changed since: see [leader-without-clients.md](leader-without-clients.md) and
[a-new-leaders-first-second.md](a-new-leaders-first-second.md).

## Two bugs that only 100,000 seeds found

The first 750 seeds passed. Of 100,000, seven failed.

Six were one bug. If the store failed while a node was opening it, the half-built domain was never closed.
Five seconds later its timer told the *next* log that its own, later, index was safely stored. A restart then
replayed from too late a point, and that node gave out different versions.

The seventh: a creator who left in the conversation's first delta left it with one member domain, and the
host took "one member" to mean itself, and never pushed.

The second 100,000 had one failure, which lost nothing. A follower that had been waiting for signer info
counted a long relay outage against the host, and reported the conversation as stopped.

## How many to accept in a turn

At first it was one for each 10 ms of the turn, chosen on machines where a handshake takes milliseconds. Without TLS
turns stay near 2 ms, so that was still one a turn. After a kill on one machine the longest wait was 2.7 s, and we
suspected the 2 s patience of a pull. Timing pulls, resumes and connections showed the connections: up to 1.8 s in the
queue. Three kills in a row, five domains at 3,000 keystrokes/s, one run each; the longest wait after each:

| One connection for each | First | Second | Third, with most clients on that node |
|---|---|---|---|
| 10 ms | 1.17 s | 1.32 s | 1.78 s |
| **0.5 ms** | 0.74 s | 1.01 s | 1.43 s |
