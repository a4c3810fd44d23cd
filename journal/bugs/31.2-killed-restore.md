# 31.2: A killed restore left a node that served with the old access

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code. The third operator's tester found it too (30.5).

**How it showed.** `restore` was killed after it had moved the backup in. The node started, and someone who had been removed read new text.

**Cause.** The old data was searched last, and a missing file meant that nothing was found.

**Fix.** The search and its file come before anything is moved. If the node then starts on its old data, that already holds all that the file says.

**Test.** `RestoredAccessTest.aRestoreThatCannotKeepWhatItFoundLeavesTheNodeAsItWas`.

**Cost.** None.
