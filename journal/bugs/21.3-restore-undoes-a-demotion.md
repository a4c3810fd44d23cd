# 21.3: A restore undid a demotion

**Found by** the tester of [6.2's fix](6.2-restore-gives-access-back.md), a model that did not write the code.

**How it showed.** Another domain's owner who had been made an editor was an owner again. Someone invited since the backup and then made a reader was an editor again.

**Cause.** A conversation's changes were repeated only if the backup's row alone showed that one might lower a role.

**Fix.** A role below owner counts for anyone who may have had one: at a member domain, or named by an earlier change.

**Test.** `RestoredAccessTest.anotherDomainsOwnerStaysDemoted`.

**Cost.** More conversations have their changes repeated.
