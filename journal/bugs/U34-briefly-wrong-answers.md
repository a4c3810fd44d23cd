# U34: Three answers that are briefly wrong

**Found by** reading the project's own records.

## A walk gave an entry twice after a node's restart: fixed

**Cause.** A node hears of each page that a sibling gives, but only while it runs, and keeps them in memory.

**Fix.** From format 5, one that lacks a walk's pages asks the root's other copies (`EarlierPages`).

**Test.** `InboxTruthTest.aWalkGivesNothingTwiceThroughANodeThatHasRestarted`.

**Cost.** If no copy has them, each later page waits half a second, and a conversation that has changed can come again. The test beside it shows that, and is expected to fail. The cursor alone cannot tell: whether a changed conversation was given depends on its earlier place, which is not kept, and 8 bytes for each one given would not fit in a URL. Logging each page would end it, but make every listing a write. It was not built.

## A resumed socket was not told that it was behind: fixed

**Cause.** A host gathers unwatched changes for 2 s, and they followed a round trip after `Resumed`.

**Fix.** A resume asks the host first, as a snapshot does, and comes as `CATCHING_UP` if that takes over a second.

**Test.** The two resumes in `UnwatchedChangesTest`, which failed before.

**Cost.** The first resume of a followed conversation at a node takes a round trip to its host, up to a second, also in a failover.

## A search, and an inbox's order, were 2 s late: fixed

**Cause.** Only the entries of a finished page were asked about. A conversation that a gathered change would have put on the page was not.

**Wrong guess.** We had held that a search would have to ask every host about everything. But a host sends the first change after 30 s of quiet at once, so it can be gathering only for a copy that has just changed.

**Fix.** Each node remembers those copies by account (`BusyCopies`), and a walk begins by asking about them.

**Test.** The search, in a whole and a split domain, and the order in `UnwatchedChangesTest`. All failed before.

**Cost.** A first page can wait a round trip more, up to a second, and has those conversations watched. Each followed segment costs one more map update at each node.

**Limits.** It asks about an account's 100 last changed, in each shard. A change that is on its way is missed, as in any watched copy.

**`/unread`** asked no host either, which was known from reading. It now waits as a first page does, at the same cost. Two cases in `UnwatchedChangesTest` failed before.

**Left.** A search or count whose memory other calls need does not wait, so it can still be 2 s late, and that test is expected to fail. With the wait, the 41 such searches of `CrowdedSearchTest` held their memory for 4.6 s in place of 3, which it forbids. Waiting before the memory is taken was not tried.
