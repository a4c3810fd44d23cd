# 94.3: A leader that the relay did not hear kept the lead

**Found by** the tester of load, a model.

**How it showed.** A proxy passed the relay's bytes to the leader, and none back. Peers' edits were held for good, while `status` counted the node as connected. It needs plain TCP, since a TLS handshake takes both directions.

**Cause.** The relay greets before it has read anything, and the node took that for a connection. It dialed again within milliseconds of each hang-up, so no sibling was fitter for 2 s.

**Fix.** Once a connection has ended, the next counts only when the relay has sent a message on it. A relay of 0.3.0 answers nothing, so a connection also counts when it has lasted 20 s, which a one-sided one cannot.
A process's first connection counts at once, so that a start beside an old relay is as before.

**Test.** `UnheardNodeTest`. `EveryCutTest` cuts each node from each relay in each direction, but its relay only models when a node notices.

**Cost.** After reconnecting to a relay of 0.3.0, a node that gets no frames reports it as a problem for 20 s.
