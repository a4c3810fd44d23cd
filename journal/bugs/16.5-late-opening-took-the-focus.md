# 16.5: An empty conversation that opened late took the focus from the search box

**Found by** the apps tester, with a server paused for 1.5 s. The rest of the search was saved as a message.

**Cause.** A conversation with no message put the caret in its first one, wherever the focus was. The fix of [16.2](16.2-refusal-took-the-focus.md) covered only a document that replaces another.

**Fix.** It leaves the focus in a field, as a conversation with messages always did.

**Test.** `late-answers.test.ts`. **Cost.** None.
