# 4.4: An item named twice, or a message from before a reload, misplaced later text

**Found by** the clients tester.

**Cause.** A repeat made a negative `keep`, which failed to encode after the document had changed. Nothing checked that a message or item belonged to the document.

**Fix.** `Edits` takes each item once, and throws before any change for a message or item that is not the document's. `post` checks its text before it adds the message.

The tester's second script waited for "saved" after a refusal, which 4.3 forbids. Its replacement dismisses the refusal, and checks the same.

**Tests.** `client.test.ts`: "an item that is named twice", and the table "throws for".

**Cost.** A pass over the named items in each edit.
