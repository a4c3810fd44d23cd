# 17.7: An upgrade ended streams in a domain that had once been restored

**Found by** the operator's tester, a model that did not write the code.

**How it showed.** After a clean upgrade, a stream of a followed conversation ended as `diverged`, though nothing had been lost.

**Cause.** 1.12's fix takes a restored domain's followed versions as ambiguous. It did so also for 0.2.0's log entries that were applied again at the first start, whose versions had gone out as bare numbers.

**Fix.** That rule holds from log format 3 on.

**Test.** `RestoredLedgerTest.versionsThatTheSecondReleaseFollowedKeepTheirBareNumbers`.

**Cost.** None.
