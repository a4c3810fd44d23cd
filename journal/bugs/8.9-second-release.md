# 8.9: Releasing an old `Conversation` again deafened the reopened one

**Found by** the second clients tester.

**Cause.** `release` went by the id.

**Fix.** It acts only on the object that is open.

**Tests.** `client.test.ts`: "takes no edits once their call has returned, or the conversation is released".

**Cost.** None.
