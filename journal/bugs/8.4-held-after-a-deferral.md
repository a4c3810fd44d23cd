# 8.4: A client said "held" of an edit that its restored server had deferred

**Found by** the second clients tester.

**Cause.** The held number only ever rose, in both libraries.

**Fix.** A deferral lowers it.

**Tests.** `client.test.ts` and `SavingTest`: an edit that is deferred is no longer held.

**Cost.** None.
