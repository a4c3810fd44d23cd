# 23.1: One unreadable log and a power cut stop a domain

**Found by.** The tester of the storage fixes, a model that did not write the code.

**How it showed.** One node's log files failed every read, and all three nodes were killed and started. The other two disks were whole, yet no node served
until an operator moved the bad folder away. `replace-node` refused. 0.2.0 repairs the node by itself.

**Cause.** It is the cost of [the fix for 1.2](1.2-passing-read-errors.md). With over 4 KiB hidden, the node gives up its log only for two proven siblings,
and after a restart they cannot be proven without it.

**Fix.** A node notes its commit in `committed`, outside the log's folder, within a second (`CommitMarker`). If its log shows nothing, a sibling must reach that instead.
Two whole siblings always do. Two that are behind, as in 1.2, do not, and the node keeps its log.

**What we first got wrong.** We left the wait, taking it that going on must bring back all of 1.2's loss. That holds only if nothing else says how far the log went.
The store's own mark would not do: it is flushed every 16 MB of log, which is weeks in a quiet domain. Nor would going on after some patience, which loses everything since the rollback.

**Cost.** One unsynced write a second, on the background thread, and none in a commit. With a second bad disk and the third node behind, what was committed after the mark can be lost:
a second's entries, or as many as the kernel had not written back at a power cut. That used to be a wait. It is the case that [1.2](1.2-passing-read-errors.md) leaves, where only one page was hidden.
If the mark cannot be read either, the node still waits.

**Test.** `tests/system/servers/unreadable_log_and_a_power_cut_stop_a_domain.py`, and `UnreadableLogTest.aLogThatIsLostAltogetherIsRepairedAfterAllThreeHaveRestarted`. Both failed before. `theLastHolderWaits…` hold the other side.
