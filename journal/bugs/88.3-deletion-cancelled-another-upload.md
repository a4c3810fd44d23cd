# 88.3: Deleting a message cancelled an upload in another conversation

**Found by** the tester of the editor's fixes. A file for a successor's message vanished under "Saved" when that message's original was deleted.

**Cause.** The fix of 83.11 compared only the messages' ids, which are unique only within a conversation.

**Fix.** The account and the conversation must match too.

**Tests.** "deleting a message leaves the uploads" in `late-files.test.ts`, and `deletion_cancels_another_conversations_upload.mjs`. **Cost.** None.
