# 36.8: The advice to empty one restored node lost an edit when two had been restored

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** The two were started one after the other, and each in turn was called the only one.

**Cause.** [30.7's fix](30.7-advice-to-empty-two-nodes.md) kept the advice to empty a single node, though not all had been heard.

**Fix.** The advice is always to put the set-aside data back.

**Test.** `OperatorSlipTest.aLoneRestoredNodeRefusesTheOverride`.

**Cost.** None.
