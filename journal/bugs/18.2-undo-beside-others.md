# 18.2: Undo doubled a word, or passed over one

**Found by** the developers, as known issues. If two people deleted the same text and one then caught up by a leap, both undos brought it back. And undo passed over one's words once someone else had deleted and restored them.

**Cause.** The delete that the host ordered first owns the text, and a leap that holds one's own delete does not say which that was. Restored text is new items, and nothing tied them to the old ones for anyone but the restorer.

**Fix.** A client turns down a leap that holds a delete of its own, and asks for the changes. Before it inserts a copy, undo formats the deleted items with `restored`, which changes no content, and other editors pair the two.

Recognising a copy by its text and place was ruled out: "100" typed over "100" looks the same, and removing that is 4.10 again. An attribute on the copy itself would outlast a leap, but would stay in the content and in what programs read.

A leap carries no operations, so words that were restored within one were still passed over. Now the client also turns down a leap that inserts into a message where someone else has deleted items that its undo acts on, in that leap or before it.

**Test.** crossings.test.ts, "also after a leap", "the leap that restores them" and "deleted and restored", and beside-others.test.ts. **Cost.** One more operation for each stretch that undo restores. A TypeScript client whose delete was saved while it was away, or whose words someone deleted in a message that has grown, receives every change that it missed, after a leap that it does not use.
