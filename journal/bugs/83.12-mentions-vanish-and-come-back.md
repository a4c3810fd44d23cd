# 83.12: An unread mention vanished from the inbox, and a deleted one came back

**Found by** the testers of gateways and of records, both models.

**Causes.** Only the newest 64 rows were read, and deleted mentions used them up. And any later text with the same attribute in its message counted as the mention, which was meant for rewrites and undo.

**Fix.** If 64 rows yield none, the unread text is searched, and its mentions' rows are looked up. Later text stands for a mention only if it came by undo, or by an unbroken chain of deltas that each deleted the last one's text and wrote the mention again. Deleted items know the version that deleted them, so that needs no new row.

Matching the version exactly was my first idea. It would have lost the mention at the silent rewrite that the manual asks for.

**Test.** `MentionsTest` of the simulation.

**Cost.** Up to 16 reads of history for a rewritten message, past which a copy counts unchecked. A mention that was made by formatting, or lives on only in a copy, can still be hidden by 64 later deleted ones.
