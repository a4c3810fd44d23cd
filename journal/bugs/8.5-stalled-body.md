# 8.5: The inbox froze when a node was lost in the middle of an answer

**Found by** the second clients tester.

**Cause.** `HttpApi` stopped watching once the headers were in.

**Fix.** It reads the whole body, and goes to the next node when that pauses for 30 s, or for 1 s once the socket has left the node. It also goes on after a proxy's 502 or 504.

**Tests.** `http-api.test.ts`.

**Cost.** A body is copied once more.
