# 40.5, 40.8: A page that closed left a surplus copy of words

**Found by** the second tester of the editor's fixes.

**Cause.** A move, and the undo of a deletion, insert a copy. If someone else turns out to have deleted the words first, only the page that made the copy takes it back, from its memory.

**Fixed: two tabs moved the same words (40.5).** Since 13.5's fix, a tab that handed its unsaved edits to another went on to mend them too, so "Due in 7 days days" stayed if both closed. It now forgets them. **Cost.** None.

**Open: the page closes before its copy is saved.** A deletion that was saved just before its move is undone (40.5, `CASE=deleted`). Its offline delete and undo double words that someone else also deleted and restored, or bring back words that they only deleted (40.8). No fix was tried, for lack of time. `PastCrossings.note` could look for an announced copy of items that another writer deleted first.

**Test.** "a tab that has handed its edits to another" in `left-edits.test.ts`. The last two tests of `web/test/unit/open-bugs.test.ts` are expected to fail. In `finds/clients`: `move_of_a_closed_page_doubles_words.mjs` and `undo_of_a_closed_page_doubles_words.mjs`.
