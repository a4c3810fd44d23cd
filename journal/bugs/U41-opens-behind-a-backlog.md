# U41: Answers to opens waited behind backlogs

**Found by** the measurements of returning domains.

**How it showed.** A domain returns with many conversations open and behind. One more that a user opened became current only after nearly all of those.

**Cause.** It joined the end of the host's urgent queue.

**Fix.** Every other urgent turn goes to the latest want. "Wants first" would change nothing, since the backlog is wants too. "Latest first" alone could starve the backlog.

**Test.** `OpenBehindBacklogTest`. At 1 Mbit/s the open is current after 3 s of simulated time, and the backlog after 51 s.
The test's first form narrowed the link during the outage. There the wait fell from 28 s only to 8 s: the answer left in 0.4 s, behind what had been sent at the old pace.

**Cost.** The oldest of a backlog may wait twice as long. The return of 150 real domains was not measured again.
