# 4.2: After a quick return, a stale document passed for live

**Found by** the outages tester in the app, and the clients tester in Java. Leaving and returning within a round trip left the document behind; the app then dropped keys.

**Cause.** Answers do not name their `Open`. Each client took an earlier one's snapshot, `Resumed`, `Closed` or `Status` for the latest one's.

**Fix.** `Subscriptions`, in both libraries, follows each `close` with an `Open` of a name that is no conversation's. Every released server turns that down at once and in order, so all that comes before it is dropped. An update with a gap now resumes, where it used to reload and stop taking keys. The host's state is reset by an `Open`'s answer, no longer by sending it.

**Options that lost.** Counting answers fails, because a replaced `Open` may get none. An id in `Open` would hang with older servers. The first Java test passed on the old code: the bug needs a version between each close and the next open.

**Tests.** `placement.test.ts` ("after a quick return"), `client.test.ts` ("a Closed or a Status for an earlier Open"), `EditingTest.quickReopeningsAmidTypingLoadOnlyTheLastAndStayLive` and `aClosedThatWasMeantForAnEarlierOpenEndsNothing`.

**Cost.** One small message each way for each close. None on a keystroke's path.
