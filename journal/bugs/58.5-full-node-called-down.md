# A full node was called down

**Found by.** The stress tester, a model that did not write the code.

**How it showed.** At their limit of connections, nodes reset `/health`, `/ready`, `/metrics` and admin calls, while their typists were served. A probe would have restarted them.

**Cause.** Past the limit, a connection that had not signed in gave way. Once all others had signed in, that was the newcomer itself, before it had said what it wanted.
A backup never counted as signed in, so it was among the first to go.

| Option | Why not |
|---|---|
| A second port for operators | Every probe, proxy and configuration would have to change. |
| Room for certain addresses | Behind a proxy all come from one. |
| A higher limit for all who have not signed in | Idle connections and standbys would fill it. A monitor with two calls under way is then the address with the most, and gives way first. |
| **A place is needed only for what outlasts an answer** | |

**Fix.** `Places` keeps those who are asking apart from those who stay. Up to 250 more connections may ask, out of the 1,000 files that were kept back; the store opens at most 512.
At a full node an answer closes its connection, a socket or stream gets 503, and a call that has shown the admin secret gives way to nobody.

**Cost.** A client that is turned away now costs a TLS handshake, on the threads that yield to typing. A probe can still be displaced if over 250 connections are asking at once and its address has the most. Neither was timed.

**Test.** `FullServerTest`.
