# 47.1, 44.8: Deleted words came back across two moves, and undo doubled words

**Since 0.4.0** [a page never moves words](../web-no-moves.md), so the fix and the test of 47.1 are gone.

**Found by** a fixer of the editor, from a report that a replaced letter once came back in random runs with all pages open. More than 5,000 further seeds did not repeat that. Reading the code gave 47.1, which may be what was seen. One of those seeds showed 44.8, which the clients tester also found, with a redo.

| Part | Cause | Fix |
|---|---|---|
| 47.1: Ann deleted " days" offline, while Bob's page moved it behind a replacement, and then behind another. The words stayed. | [22.1's fix](22.1-a-move-undoes-a-deletion.md) looked only at the first move's copy, which the second move had deleted. | The deletion follows every move. |
| 44.8: Both deleted " now" and undid that. Bob, who was second, deleted it again, heard of Ann's edits, and undid. That gave "Pay now now". | His copy was to be taken back, but he had deleted it himself, and that could be undone. | Undo does not restore a copy that is taken back. |

**Test.** `crossings.test.ts`: "a deletion that crosses two moves" and "undo does not double words". For 44.8, `tests/system/clients/redone_deletion_is_undone_by_both_deleters.mjs`. 47.1 was shown only with a fake host.

**Cost.** A weak entry for each item that is moved or taken back.
