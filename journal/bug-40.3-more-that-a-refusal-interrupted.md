# 40.3, 40.4, 40.6: After a refusal the caret was misplaced or gone, and undo took someone else's tick

**Found by** the second tester of the editor's fixes.

| Part | Cause | Fix |
|---|---|---|
| 40.3: typing over "two" went on as "tvenwo" | A replacement follows the first item that it replaces, and the caret went to the saved item on its left. | It goes after the last of the replaced items. |
| 40.4: undo removed a tick that someone else had made since | 32.4's fix carried a style's undo over if its items were saved, though the style was refused. | It is dropped for items that had an unsaved change of that style. |
| 40.6: keys went nowhere after a cancelled link dialog | The dialog gave the focus back to an editor that had gone. | It puts the caret into the current editor when it closes. |

**Test.** `interruptions.test.ts`, and in `finds/clients`: `refusal_puts_the_caret_inside_a_word.mjs`, `undo_after_a_refusal_takes_anothers_edit.mjs` and `keys_go_nowhere_after_a_refusal_under_a_dialog.mjs`.

**Cost.** An earlier, saved change of the same style on the same items can no longer be undone either.

**Still open,** with no test. A refused undo is not put back, so the next undo takes back an older edit of one's own. Undo passes over words that someone deleted before a refusal and restored during a leap after it. Only the link dialog puts the caret back.
