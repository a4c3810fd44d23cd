# 30.7: The nodes' advice to empty two of them lost a saved edit

**Found by** the third operator's tester, a model that did not write the code.

**How it showed.** Two nodes were restored by mistake. Their state said to empty them to keep the domain's data, and the third node lacked the last post.

**Cause.** One text served for one node and for two, though a commit needs only those two.

**Fix.** For two nodes the state and the guide say to put their set-aside data back. Its tester saw that this left the data readable by all, so a set-aside folder is now private too (`NodeDataTest`).

**Test.** `OperatorSlipTest.aRestoreThatLeavesANodeOutDoesNotEraseIt`.

**Cost.** None.
