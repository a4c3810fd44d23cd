# 17.1: A token that was ended after a restore came back

**Found by** the operator's tester, a model that did not write the code.

**How it showed.** After a restore, `disable` or a new password said that the account's tokens had ended. Posting the usual list of accounts then made a leaked one valid again.

**Cause.** A restore replaces each token with a trace that lets a list give it back. The trace named no generation, so nothing later could end it.

**Fix.** The trace holds the token's generation. Traces that 0.2.0 wrote have none, and stay as they were.

**A relative.** [6.2's fix](6.2-restore-gives-access-back.md) raises generations, which would have ended a token that had outlasted a new password. The search now carries such a token's generation too.

**Test.** `RestoredAccessTest.aListGivesBackOnlyTheTokensThatNothingButTheRestoreEnded`.

**Cost.** Seven more bytes for each such token.
