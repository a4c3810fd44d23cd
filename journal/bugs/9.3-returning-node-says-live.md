# 9.3: A returning node said `live` while the host was unreachable

**Found by** the second record tester. It lasted about 1.8 s.

**Cause.** The node served before the leader's next note on health, which comes every 2 s.

**Fix.** A node that has not heard its leader asks it about each read: see [5.4](5.4-live-without-the-hosts-word.md). The first version of that fix still showed the bug.

**Test.** `CopyStateTest.aNodeThatMissedTheNewsDoesNotCallACopyLive`.

**Cost.** Until it has heard its leader, a node's reads take a round trip to it.
