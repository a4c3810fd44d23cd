# 45.6: A restore replaced the branch that the operator had chosen

**Found by** the operator tester, a model.

**How it showed.** The operator went back to a branch that had been given up, as the manual says, and took a backup before anyone wrote there. A restore of that backup cut it for the other branch.

**Cause.** Recovered history keeps its old head, so its hallmark says when it was written, and not when it was last chosen.

**Fix.** If the backup's own epoch began with a restore, hallmarks choose only if one of the two was written in that epoch or the next (`BranchEnd.supersedes`). Otherwise the recovery waits for the operator.

**Test.** `SecondRestoreTest.aBranchThatTheOperatorWentBackToIsNotCutOutOfALaterBackup`, which failed before, and `7bc1dc8d:finds/operator/restore_undoes_the_choice_of_a_branch.py`.

**Cost.** More recoveries wait. A backup from before the choice knows nothing of it, and takes the branch that was written last.
