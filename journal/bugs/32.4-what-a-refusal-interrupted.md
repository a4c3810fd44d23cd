# 32.2, 32.4, 32.7: A refusal dropped keys, a reply's place, a confirmed dialog, and undo

**Found by** the tester of the browser's fixes. A refusal replaces the document, and with it every editor.

| Part | Cause | Fix |
|---|---|---|
| 32.4: keys went nowhere | Someone had deleted the message, so the new page had no row to focus. | The message counts as in use while the caret is put back. |
| 32.7: a begun reply was saved outside its thread | The caret went to the last line. | The reply is begun again under its nearest saved ancestor, and an inline one after the same words. |
| 32.2: a confirmed deletion or link was dropped under "Saved" | The dialog held the old document, which takes no edits. | It acts on the current one. If it cannot, as when the selected words were refused, it says so. |
| Undo forgot the saved edits | Its history named the old items. | Each old item knows its copy, and the saved part of the history is carried over. Redo is not. |

**Test.** `interruptions.test.ts`, and in `7bc1dc8d:finds/clients`: `keys_go_nowhere_after_a_refusal_in_a_deleted_message.mjs`, `reply_leaves_its_thread_at_a_refusal.mjs` and `confirmed_deletion_is_dropped_after_a_refusal.mjs`.

**Cost.** A refusal copies the items of the messages that have been shown. Where the document must be loaded anew, undo still starts empty.
