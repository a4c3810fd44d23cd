# 30.6: A restore of an older backup repeated an abandoned invitation

**Found by** the third operator's tester, a model that did not write the code.

**How it showed.** An invitation that an earlier restore had given up was ordered after the recovered history, which ended with that person's removal.

**Cause.** Nothing compared a lost change with what the recovery had brought back.

**Fix.** [31.1's](31.1-second-restore-undoes-a-removal.md) fix makes no invitation again, and only the latest change of each participant counts.

**Test.** `LoweringsTest`, and the script in 7bc1dc8d:finds/.

**Cost.** None beyond [31.1's](31.1-second-restore-undoes-a-removal.md).
