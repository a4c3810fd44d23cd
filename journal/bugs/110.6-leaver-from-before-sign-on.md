# 110.6: Someone who left before sign-on was set up could sign on

**Found by** the tester of blocks, a model.

**Cause.** A directory links nobody until there is an issuer. So a leaver was found only through their user's `externalId`, which goes with a `DELETE`, or with a `PUT` that leaves it out.

**Fix.** From format 5, a deactivated account keeps that id in its own row, and the index of links has it without an issuer. The root works the index out from the row, so it also outlasts a restore and an override. An active user with the same id still comes first.
Writing only the index lost: a restore would have brought back the deletion without it.

**Test.** `leaver_from_before_sign_on_gets_an_account.py`, which let three leavers in before, one of them after a restore. `WithdrawalSearchTest.aLeaverWhoIsNewerThanTheBackupIsStillKnownByTheirExternalId`.

**Cost.** The id also bars a leaver after a change of issuer, and so bars whoever has the same subject at another provider, until that account is enabled. What 0.4.0 deleted is gone.
