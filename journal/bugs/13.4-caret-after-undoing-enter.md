# 13.4: Undoing Enter moved the caret to the line above

**Found by** the tester of the editor's fixes, with Enter at the start of a line, Ctrl+Z and a letter.

**Cause.** Undo leaves the caret at what it removed, and since the fix of 4.11 that is a marker above the line.

**Fix.** An insert that leaves the caret after the same item records that item for undo. Redo still leaves the caret in the blank line.

**Test.** first-line.test.ts, "undoing Enter". **Cost.** None.
