# 114.1: After a restore under a fast clock, a standing block stopped nothing

**Found by** the tester of the upgrade, a model. The fix of [110.1](110-after-the-fixes-of-access.md) caused it.

**Cause.** An invitation counted as new only if it was dated after the restore, or after the block's note. Both were an hour ahead. Putting the block again renewed only one that was known to have been lifted.

**Fix.** Putting it again now renews any note that is missing or later. While the restore is dated in the future, an invitation is also new if it arrived after the domain had first caught up with its host, which the log shows without a clock.

**Test.** `BlockedInvitationsTest.soDoesOneThatNothingOrAFastClockHasDated`, and `restore_under_a_fast_clock_voids_standing_blocks.py`.

**Cost.** None. If no old data vouches for the block and it is not put again, what comes with that first catch-up is still shown, as in [106.2](106.2-blocked-invitation-without-old-data.md).
