# U34: Three answers that are briefly wrong

**Found by** reading the project's own records.

## A walk gave an entry twice after a node's restart: fixed

**Cause.** A node hears of each page that a sibling gives, but only while it runs, and keeps them in memory.

**Fix.** From format 5, one that lacks a walk's pages asks the root's other copies (`EarlierPages`).

**Test.** `InboxTruthTest.aWalkGivesNothingTwiceThroughANodeThatHasRestarted`.

**Cost.** If no copy has them, each later page waits half a second, and a conversation that has changed can come again. The test beside it shows that, and is expected to fail. Logging each page would end that, but make every listing a write. It was not built.

## A resumed socket was not told that it was behind: fixed

**Cause.** A host gathers unwatched changes for 2 s, and they followed a round trip after `Resumed`.

**Fix.** A resume asks the host first, as a snapshot does, and comes as `CATCHING_UP` if that takes over a second.

**Test.** The two resumes in `UnwatchedChangesTest`, which failed before.

**Cost.** The first resume of a followed conversation at a node takes a round trip to its host, up to a second, also in a failover.

## A search, and an inbox's order, can be 2 s late: open

Only the host knows whether a change that it has not sent would match. So each search would have to ask every host of its account, and wait for the slowest, or for one that is down. No answer can be both local and that fresh. The manual promises the domain's own latest commit.

`OpenFaultsTest` shows it.
