# 40.5, 40.8: A page that closed left a surplus copy of words

**40.5 is fixed in 0.4.0** at its root: [a page never moves words](../web-no-moves.md). That entry also shows why what is left of 40.8 has no fix.

**Found by** the second tester of the editor's fixes.

**Cause.** A move, and the undo of a deletion, insert a copy. If someone else turns out to have deleted the words first, only the page that made the copy takes it back, from its memory.

**Fixed: two tabs moved the same words (40.5).** Since 13.5's fix, a tab that handed its unsaved edits to another went on to mend them too, so "Due in 7 days days" stayed if both closed. It now forgets them. **Cost.** None.

**Fixed: the page closes before its copy is saved.** A deletion that was saved just before its move was undone (40.5, `CASE=deleted`). Its offline delete and undo doubled words that someone else also deleted and restored, or brought back words that they only deleted (40.8).
Now the page that gets its stored deltas finds, in the history, each announced copy of items that another writer deleted first, and deletes it (`PastCrossings.noteSurplus`).

That may be days later. If someone has deleted the other of two copies by then, deleting this one would lose the words. So a copy stays if anyone has since deleted something in that message, or styled the copy, or typed in or after it.

The first tests failed because `FakeHost` dropped a repeated delete when it rebased, which a real host does not. It now keeps it.

**Still open.** As in [13.5](13.5-correction-after-added-words.md), nothing is corrected if no page that gets the deltas shows the conversation, or the copy was answered as saved before its page closed.

**Test.** `left-edits.test.ts`, with a seeded comparison to a page that stays open. The last test of `web/test/unit/open-bugs.test.ts` shows what is left, and is expected to fail. On the real programs: `undo_of_a_closed_page_doubles_words.mjs`.
**Cost.** One more pass over history that was read anyway.
