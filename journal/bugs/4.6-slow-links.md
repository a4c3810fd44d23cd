# 4.6: On a slow link a client never caught up, and a paste locked it out

**Found by** the clients tester, at 64 to 500 kbit/s without loss.

**Cause.** A browser cannot see a frame arrive, and allowed for a large one only while loading a snapshot. Both clients doubted a node whose answer waited behind their own upload, and then put `Hello` in one frame with 256 kB of deltas. Each try started from nothing.

**Fix.** The frame with `Hello` is cut at 4 kB. After a large frame, a node is held only to its heartbeats, for as long as 8 kbit/s would need. The TypeScript client's patience doubles with each open socket that it gives up, and resets after 20 calm seconds. Java's wait for a welcome doubles whenever it ran out while bytes were coming.

**Tests.** `client.test.ts`: "allows a large frame as long as it takes" and "sends Hello ahead of a paste". `NodeConnectionTest.aPasteGetsThroughAnUplinkThatIsTooSlowForAnyDeadline` and `staysWithANodeWhoseAnswerWaitsBehindAPaste`.

**Cost.** The first failover is as quick as before. A browser that has left two nodes within 20 s takes 4 s longer to leave a third. Just after a paste, a dead node is found by its heartbeat: up to 3 s, not 0.65.
