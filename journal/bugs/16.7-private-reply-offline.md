# 16.7: Nobody could be added to a private reply offline

**Found by** the apps tester.

**Cause.** The dialog asks the server who is in the parent, and gave up without an answer.

**Fix.** Without an answer it takes those whom the inbox lists for the parent. Taking anyone was rejected, since only people in the parent may be added.

**Limit.** The inbox lists only the first few people of a large conversation. For the others the dialog still says that the server cannot be reached.

**Test.** `late-answers.test.ts`. **Cost.** The inbox's list is as old as the outage.
