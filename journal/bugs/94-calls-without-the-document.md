# 94: Calls that needed a document for no good reason

**Found by** reading, after the fix of [94.1](94.1-large-documents-at-once.md). The last row was found while fixing 100.1.

| How it showed | Cause | Fix |
|---|---|---|
| Marking read, archiving or muting a conversation that is too large for the node got 503. | Access was judged by the checked document. | These show nothing, so it is then enough that the copy lists the account. An archiving counts though the document ends before it. |
| So did leaving it, and the inbox stayed partial. | A session recognises a repeat by the document. | `BlindDeparture` searches the history for the writer in steps, and logs the usual delta. |
| A read's list of disabled participants loaded without waiting for room. | It asked the cache for roles that its snapshot had. | It is given the snapshot's. |
| So did a key check under a wrong clock. | It took the key time from the document. | It takes it from the last entry. |
| In a split domain, a whole inbox got 503 at a private reply whose parent was too large. | The parent's shard passed its failure on. | It says that this is no reply. The page is partial where it meets the parent. |

Letting sessions run on the part of the document that fits lost: every answer of theirs assumes that it reaches the head.

**Tests.** `SmallHeapsTest`, `LargeDocumentsTest`, and `a_member_leaves_a_conversation_too_large_for_its_node.py`.

**Cost.** Such a departure reads the whole history once, between other work.

**Limits.** The app leaves only what it has open, so there one archives instead. A hosted conversation on a node that has shrunk takes no delta at all, as the limits say.
