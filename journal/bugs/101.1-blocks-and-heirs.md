# 101.1 to 101.7 and 101.9: Blocks, heirs and disabled editors

**Found by** the tester of records. 101.2, 101.3, 101.7 and 101.9 came from this release's own fixes.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 101.1 | The repeat of a saved write got 404 while a later invitation was being declined. | A declined account counted as a stranger, who is shown an empty document. | One that may have written there has its repeat looked for. |
| 101.3 | The same, for good, after a restore brought back a block. | The removal in the returning history deleted the row that says he was invited. | That row stays if the removal may be from before the restore. |
| 101.2 | A decline handed the conversation to another who blocked the same inviter. | Being named heir counted as a friend's invitation. | It leaves a declined invitation declined. |
| 101.6, 101.7 | Under a wrong clock, a restored block removed a reader, or a new block did nothing. | The host's time was compared with this domain's. | Every decline in a restored domain is judged by the leader, which allows for the host's clock. [A second fix](110-after-the-fixes-of-access.md) followed. |
| 101.9 | A lifted block removed a writer whose role changed during the restore. | The change of role took the invitation's place in the row. | The row keeps both versions. |
| 101.4 | A dismissal made a disabled account the only owner. | Heirs went by the history, which states few disablings. | This domain's disabled accounts come last. |
| 101.5 | A reader could not take over from a disabled owner and editor. | The same. | Once no owner is present, each domain states its disabled editors. |

**Tests.** `BlockedInvitationsTest` and `DisabledEditorTest`, whose new cases each failed without their fix, and the tester's scripts.
The first test of 101.2 passed without the fix, since its heir sorted before the owner, and so had left first.

**Cost.** From format 5, a domain reviews a conversation whenever another states a disabling there.

**What remains.** A dismissal can still name another domain's disabled editor, since nothing shows that. That domain then states it, and someone else can take over.
