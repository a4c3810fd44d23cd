# An override let one restored node erase its sibling

**Found by.** The operator tester, a model that did not write the code.

**How it showed.** `restore` on one node and `proceed-without` on another made the only intact node rebuild from the backup.

**Cause.** An era did not say what began it, so the check for a lone restore was skipped under an override.

**Fix.** `Lineages` compares origins, which a restore changes and an override keeps, override or not. The command is refused, or waits, and the state names the conflict even while the third node is unheard. A donor gives no store to another origin while it is in dispute.

**Test.** `OperatorSlipTest`, three cases. The log's simulation catches the planted `override-hides-restore` at seed 29.

**Cost.** Three more fields in a report between siblings.
