# 36.2: A second restore named an owner of a history that had been given up

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** Someone who was in neither the backup nor the last state became an owner.

**Cause.** Once any owner stepped down, everyone was named whom any old data showed as an owner.

**Fix.** The find about a former owner lists the owners at the end of the same data, and only those are named.

**Test.** `RestoredAccessTest.anOwnerWhoseInvitationWasGivenUpIsNotNamedLater`.

**Cost.** At most 16 are named.
