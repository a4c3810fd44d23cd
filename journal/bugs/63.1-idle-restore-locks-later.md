# 63.1: After one restore of an idle domain, the next locked an account for nothing

**Found by** a tester, a model, by reading, and then shown on the real programs. Dave is disabled. The operator takes a backup and restores it at once, as in a drill, enables Dave, and later restores a new backup. Dave was locked, and lost his password.

**Cause.** Old data that ends no later than the backup has nothing to add, so its coverage was dropped too. The restored store then covered that epoch only by the backup's own reach, which has an index and no term.
The set-aside folder stays, and its reach has a term. So at every later restore it was not covered, was in doubt, and took away whatever had been granted since.
One log entry after the backup hides the fault, since that data's term is then recorded.

**Fix.** Such data keeps its coverage, and is recorded like any other that has been acted on.

| Option | Why not |
|---|---|
| A term in the backup | Earlier releases' backups have none. |
| A reach without a term covers any term | The union of two reaches would lose that meaning, so it needs a second field. |

**Test.** `WithdrawalSearchTest.aStoreThatEndedWithAnEarlierBackupLocksNobodyWhoWasEnabledSince` failed before.

**It also showed as an unsteady test.** `RestoredAccessTest.aStoreThatIsOlderThanTheBackupUndoesNothing` failed when its class first ran three tests at a time. Repeated 24 times with each log's end printed, it failed 15 times:
in exactly the runs where no node's log was past the first backup. With the fix it passed 12 of 12.

**Beside it.** The runbook said that an account which is added again opens its conversations once their history is back. Followed in order, the history is back first, and the account gets 404 until it is invited again. The runbook now says so.
