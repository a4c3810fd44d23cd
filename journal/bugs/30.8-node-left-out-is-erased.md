# 30.8: A node that was left out of a restore erased the only old data

**Found by** the third operator's tester, a model that did not write the code.

**How it showed.** Two nodes were restored and the intact third was not. It rebuilt from them without a word, and people who had been removed or disabled had access again.

**Cause.** Two restored nodes overruled the third at once, as they had on 0.2.0.

**Fix.** The three wait and say `only nodes […] were restored`, as they already did after a second restore. Restoring the third keeps its data and reads it.

**Test.** `OperatorSlipTest.aRestoreThatLeavesANodeOutDoesNotEraseIt`.

**Cost.** Such a domain waits for the operator. A node that returns after `proceed-without` is still rebuilt unread, unless it is restored first.
