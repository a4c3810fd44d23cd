# 31.4: A restore repeated an invitation, but not its removal by a partner

**Found by** the second tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** With the partner gone and `end-recovery` given, someone who was in neither the backup nor the last state read new text.

**Cause.** Only this domain's users' changes were repeated, since a host can sign for nobody else.

**Fix.** With [31.1's](31.1-second-restore-undoes-a-removal.md) fix, whoever removed someone, an owner or editor here removes them again.

**Test.** `LoweringsTest`, whose authors are of three domains.

**Cost.** The history names that owner or editor. If this domain has none, another domain's participant cannot be removed, and if it has no owner, neither can another domain's owner.
