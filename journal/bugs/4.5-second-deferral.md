# 4.5: The TypeScript client ignored a second deferral

**Found by** the clients tester. With two limits met in turn, 15,521 keystrokes were never saved.

**Cause.** While one deferral's timer ran, a later `Deferred` with a lower number was dropped, so the client resent from a delta whose predecessors the server lacked.

**Fix.** It resends from the lowest number, as Java did. The other case of 4.5, an edit that waits through a restore, is the server's.

**Tests.** `client.test.ts`: "resends from the lowest number that was deferred".

**Cost.** None.
