# 21.6: A node without old data served before its siblings had logged their finds

**Found by** the tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** Someone who had been removed read new text through the one node whose disk had been lost, while the others were still logging 2,000 disablings.

**Cause.** Each node waited only for its own finds. The first journal entry had called that a moment, and accepted it.

**Fix.** A restore marks the store, and no node serves or takes an edit until each has reported. One that is silent for 10 s is not waited for.

**Test.** `RestoredAccessTest.aNodeWithoutOldDataWaitsForItsSiblings`.

**Cost.** A restored domain serves a few log entries later, and 10 s later if a node is down. That node's finds are applied when it returns.
