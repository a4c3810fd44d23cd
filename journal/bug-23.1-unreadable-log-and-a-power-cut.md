# 23.1: One unreadable log and a power cut stop a domain

**Found by.** The tester of the storage fixes, a model that did not write the code.

**How it showed.** One node's log files failed every read, and all three nodes were killed and started. The other two disks were whole, yet no node served
until an operator moved the bad folder away. `replace-node` refused. 0.2.0 repairs the node by itself.

**Cause.** It is the cost of [the fix for 1.2](bug-1.2-passing-read-errors.md). With over 4 KiB hidden, the node gives up its log only for two proven siblings,
and after a restart they cannot be proven without it.

**Fix.** None. Going on would bring back the loss that 1.2 had with two bad disks, so the wait stays, although the promises say that one bad disk repairs itself.

**Test.** `finds/operator/unreadable_log_and_a_power_cut_stop_a_domain.py`, and `UnreadableLogTest.aLogThatIsLostAltogetherIsRepairedAfterAllThreeHaveRestarted`, expected to fail.
