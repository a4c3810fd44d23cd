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

What is left is the new leader: it runs code that it has never compiled, takes half the dead node's clients,
and has a backlog, on one thread. And a paused node's clients cannot know for 3.6 s. A shorter silence would
need more heartbeats, which are already a write to every idle client every 2.4 s.

## Two bugs that only 100,000 seeds found

The first 750 seeds passed. Of 100,000, seven failed.

Six were one bug. If the store failed while a node was opening it, the half-built domain was never closed.
Five seconds later its timer told the *next* log that its own, later, index was safely stored. A restart then
replayed from too late a point, and that node gave out different versions.

The seventh: a creator who left in the conversation's first delta left it with one member domain, and the
host took "one member" to mean itself, and never pushed.

The second 100,000 had one failure, which lost nothing. A follower that had been waiting for signer info
counted a long relay outage against the host, and reported the conversation as stopped.
