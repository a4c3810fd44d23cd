# 5.12: `resume` refused a fork while 100 others were stopped

**Found by** the operator tester, a model.

**Cause.** The call looked for the conversation in the status, which names only the first hundred.

**Fix.** It asks the conversation itself. The status still names a hundred.

**Test.** `EndedRecoveryTest.conversationsThatTheHostNoLongerKnowsAreAllReportedDespiteARestart` checks the new question. The admin call was checked only by the tester's script. **Cost.** None.
