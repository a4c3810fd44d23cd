# 122.1: After a change of issuer, a deactivation missed a moved link's account

**Found by** the tester of operations, a model. The fix of [81.7](81.7-deactivation-after-a-moved-link.md) missed it.

**How it showed.** Ann's link had been moved to another account. The issuer changed, or sign-on was taken out. The directory then deactivated her, and her tokens read on.

**Cause.** Only the present issuer's link was followed.

**Fix.** Unless the user's own account has the link at the present issuer, `active` and `DELETE` also act on accounts that have the subject at another, and no user of their own. A new provider may have given that subject to someone else. So no activation enables such an account, and the operator does if its user comes back. At first a user's return did, and a tester showed that a newcomer with a reused id could pass for one (128.3, `newcomers_activation_enables_a_deleted_account.py`).

**Test.** `leaver_keeps_a_moved_links_tokens_after_a_change_of_issuer.py`, which failed before.

**Cost.** Such a call seeks once in the index for each issuer. If two providers use one subject for two people, deactivating an unlinked user can disable the other's account until that is linked again or unlinked.
