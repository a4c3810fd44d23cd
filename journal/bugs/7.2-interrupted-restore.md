# An interrupted restore erased two intact nodes

**Found by.** A second tester of the operator's tools, a model that did not write the code.

**How it showed.** `restore` ended after the store was moved in and before the log was. The other two nodes rebuilt from that store.

**Cause.** The node began a log in the restored era, but reported era 0 and no origin, so nobody saw a restore.

**Fix.** A report also gives the era of the log. A node that has lost its state is judged by that, and by its indexes, which show how many restores it has been through. A sibling's term no longer counts once it has been emptied.

**Test.** `OperatorSlipTest.aRestoredStoreWithoutItsLogDoesNotOverruleTheOthers`.

**Cost.** None.
