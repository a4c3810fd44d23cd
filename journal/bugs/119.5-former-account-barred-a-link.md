# 119.5: After a change of issuer, an active user could not be linked again

**Found by** the tester of restores, a model. The fix of [110.6](110.6-leaver-from-before-sign-on.md) caused it.

**How it showed.** The directory had deleted Ann's user and made it again, on another account. At a new issuer, `accounts link` said that she was deactivated.

**Cause.** An active user came before a leaver with the same id only if their account had no link. Hers had one, at the old issuer.

**Fix.** A leaver's id counts only while no active user has it.

**Test.** `former_account_of_a_user_bars_links_at_a_new_issuer.py`, which failed before.

**Cost.** None.
