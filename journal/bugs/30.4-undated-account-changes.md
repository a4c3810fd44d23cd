# 30.4: A restore brought back a password that 0.2.0 had replaced

**Found by** the third operator's tester, a model that did not write the code.

**How it showed.** On 0.2.0 a password was set with `--keep-tokens`, and an account enabled. After the upgrade, a restore undid both.

**Cause.** Rows of 0.2.0 have no time, and neither command raises the generation. 21.4's entry had accepted that.

**Fix.** In data that went on from the backup, any row that differs is later. The length of that data's log stands in for its time, so the node that knew most wins.

**Test.** `WithdrawalSearchTest`.

**Cost.** None.
