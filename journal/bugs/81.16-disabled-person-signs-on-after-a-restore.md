# 81.16: A restore let a disabled person sign on again

**Found by** the tester who rolled out two domains by the guides. Her account was newer than the backup, and the provider had renamed her. She got a new account.

**Cause.** The locked row for such an account was made from an empty one, with no link.

**Fix.** It keeps the old data's link. Data in doubt never takes a link from another account, and a namesake in the backup gets none.

The access tester had seen `--keep-tokens` bring back a push subscription that had ended. A restore now finds that too.

An enabled account that is newer than the backup is still lost whole, so its address goes to whoever next signs on under that name.

**Test.** `SignOnTest.aRestoreGivesBackNoLinkThatHadEnded` and `WithdrawalSearchTest.aSubscriptionThatHasEndedStaysSoAndItsTokenValid`. Both failed before.

**Cost.** None.
