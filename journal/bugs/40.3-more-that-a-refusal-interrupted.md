# 40.3, 40.4, 40.6: After a refusal the caret was misplaced or gone, and undo took someone else's tick

**Found by** the second tester of the editor's fixes.

| Part | Cause | Fix |
|---|---|---|
| 40.3: typing over "two" went on as "tvenwo" | A replacement follows the first item that it replaces, and the caret went to the saved item on its left. | It goes after the last of the replaced items. |
| 40.4: undo removed a tick that someone else had made since | 32.4's fix carried a style's undo over if its items were saved, though the style was refused. | Each change of style knows whether it is saved. |
| 40.4: after a refused undo, the next took back an older edit | The undo had taken its edit off the history. | Edits whose undo is unsaved go back on it. |
| 40.4: undo passed over words that someone deleted before a refusal and restored after it | The new document forgot that it was looking for their copies, and took a leap, which does not name them. | It inherits what the old one was looking for. |
| 40.6: keys went nowhere after a cancelled link dialog | The dialog gave the focus back to an editor that had gone. | It puts the caret into the current editor when it closes. |

**Test.** `interruptions.test.ts`, `after-refusals.test.ts`, and in `7bc1dc8d:finds/clients`: `refusal_puts_the_caret_inside_a_word.mjs`, `undo_after_a_refusal_takes_anothers_edit.mjs` and `keys_go_nowhere_after_a_refusal_under_a_dialog.mjs`.

**Cost.** Two counts for each item with an unsaved style. The first fix of 40.4 looked only at the items, and so also dropped the undo of an earlier, saved change of the same style.

Other dialogs [were fixed later](40.6-keys-after-any-dialog.md).
