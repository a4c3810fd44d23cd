# 13.2: Undo in an inline reply lost its first words

**Found by** the tester of the editor's fixes. Ctrl+Z took the words, and redo did not bring them back.

**Cause.** Since the fix of 4.18, the first key also puts the anchor in the parent, and the reply's history recorded that. Undo threw at the foreign item, after deleting the words and before noting them for redo.

**Fix.** An editor records only the effects of its own transaction.

**Test.** beside-others.test.ts, "an inline reply's first words". **Cost.** None.
