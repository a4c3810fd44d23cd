# 122.5: A user whom 0.4.0 had deactivated signed on after a change of issuer

**Found by** the tester of operations, a model.

**How it showed.** Ann was linked and deactivated under 0.4.0. After the upgrade and a change of issuer, she signed on to a new, enabled account.

**Cause.** A user counted only if their account had no link, and hers had one at the old issuer. The index of leavers' ids lacked her, since 0.4.0 did not write it.

**Fix.** Any deactivated user with that id counts as the leaver, while no active user has it.

**Test.** `leaver_from_before_the_upgrade_signs_on_at_a_new_issuer.py`, which failed before.

**Cost.** None.
