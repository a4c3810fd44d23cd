# 1.1: Past 2^20 writers, edits landed in the wrong place

**Found by** the clients tester. After 1,048,576 one-write writers, two people's edits were saved garbled. A node that had restarted
rebased otherwise than its siblings, and all three said `live`.

**Cause.** `RecentInserts` packed a writer's index into 20 bits, which fitted the first limit of a million. A larger index spilt into the version.
The list is a cache, so a reloaded document gave another answer than a warm one.

**Fix.**
- The list holds the whole index, at two more bytes an entry.
- Histories that hold a wrong rebase must still open. Past 2^20 writers, `replay` can take an entry whose edits do what the delta says but elsewhere.
  A host always takes its own, and `lattice verify` names them. A follower takes those dated before it first had that much of the history under format 3.
  A later one stops the conversation, until the operator resumes it. A host can backdate, so a follower also excuses nothing from the first version that answers a delta which it held.
- Nodes now compare heads: see `lead.Agreement`. One that differs from the leader's logged head stops serving and leading, and keeps its data.

**Options that lost.** A fixed date for "before the fix" fails for a host that upgrades later. A mark in the entry is the host's own word, and unfixed followers could not read it.
Serving the majority's history would abandon what the leader had already pushed to other domains.
A digest of each log entry's effects would be cheaper than heads, but a replay skips flushed copies, and a digest names no conversation.

**Wrong guess.** The first test of a restarted node failed because the node healed: the simulated store had lost its unsynced rows, so the log was decided again, rightly.

**Tests.** `MillionWritersTest` (warm against reloaded; it failed with the old list), `EarlierReleasesTest`, `DivergenceTest`.

**Cost.** One small log command for each changed hosted conversation every 3 s, and a clock in each log entry. A node that differs can answer from its own history for those 3 s.
A dishonest host with a million writers can move a backdated edit for a follower that has not written since. The author's own domain catches it (`aFollowerTakesNoBackdatedMoveOfItsOwnUsersEdit`).
No follower can do better on old history: an honest misplacement depended on the host's cache, which the history does not hold.
