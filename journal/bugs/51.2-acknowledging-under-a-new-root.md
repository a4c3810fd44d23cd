# 51.2: `keys acknowledge` under a new root reported success and did nothing

**Found by** a tester, a model, as a lead from reading the code. A fixer showed it.

**How it showed.** In the folder of a domain that had been set up again, the command printed "Edits acknowledged" for an edit by the old root's revoked key. `verify` failed as before.

**Cause.** An acknowledgement counts only from the root that issued the key. The command did not look at which root that was.

**Fix.** It checks the export again after it has written the list, with no excuse for the domain's own keys. If that fails, so does the command, and it says to use the earlier root's folder.
A check before writing would let neither root go first in a history that needs both.

**Test.** `VerifyCommandTest.aNewRootIsToldThatOnlyTheEarlierOneCanAcknowledgeItsKeysEdits`, and `7bc1dc8d:finds/operator/acknowledgement_under_a_new_root_does_nothing.py`.

**Cost.** The export is read twice. A run that fails this way leaves its entries in the new root's list. Without the earlier root's key, nobody can acknowledge those edits.
