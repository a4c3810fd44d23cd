# 8.3: The Java client said SAVED for a conversation with unsaved edits

**Found by** the second clients tester, after a reopening and after `resend`.

**Cause.** `saveState` asked only the conversation's present writer.

**Fix.** It counts all the client's writers there, and any one's refusal. Also, a `create` whose contents throw now closes the conversation, which had stayed open with no handle.

**Tests.** `SavingTest.editsFromBeforeAReopeningOrARestartCountAsUnsaved` and `aConversationWhoseFirstEditThrowsCanBeOpened`.

**Cost.** A pass over the writers with unsaved edits.
