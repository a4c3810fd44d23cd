# U3: a forgotten history that had no name for the new era won

**Found by** reading, as what remained of [69.6](69.6-return-just-before-an-override.md).

**How it showed.** Two old disks were overridden into era 1, and saved more. The lost node returned from an era 2 of its own, whose history had skipped era 1. It joined their election. If it wins, the two rebuild from it. In the test it lost, and the leader stopped on an acknowledgement beyond its log.

**Cause.** Two nodes were in dispute only if both had a name for one era. Having none counted as agreement.

**Fix.** Every override hands on the names before it. So a node that is beyond the named era of the other two, and has no name for it, has not been through it (`Lineages.wasBypassed`).
That is a dispute like any other: it gives way if they have a leader, and otherwise all three wait.

It takes two nodes with the name. One alone may simply have been left out of a later override, by siblings that had lost the name.

**Test.** `OperatorSlipTest.aForgottenHistoryThatSkippedTheNewOverridesEraDoesNotWin`. A later era that release 0.3.0 began looks the same in a report, but was not run.

**Cost.** No message or file changes.
