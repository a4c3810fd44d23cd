# A second restore was undone by a node that was left out

**Found by.** The operator tester, a model that did not write the code.

**How it showed.** Two nodes were restored from a file that the domain had been restored from before. The third won the election with the data that was to go.

**Cause.** Era and origin come from the file alone, so both restores looked like one.

**Fix.** A report says whether a node is fresh from a restore, and whether it has committed since. A commit takes two nodes, so one such node beside two fresh ones is a conflict. The message names the fresh nodes, also when the third has the later era.

**Test.** `OperatorSlipTest.aSecondRestoreThatLeavesANodeOutIsNotUndone` and `aNodeLeftOutOfARestoreIsNotNamedAsTheRestoredOne`.

**Cost.** The domain waits until the third node is restored too. If that node is down and overridden as well, and had been through overrides of its own since the first restore, nothing tells its history apart when it returns.
