# 119.8: After a restore under a fast clock, a delayed invitation got past a block

**Found by** the tester of restores, a model. The fix of 114.1 missed it.

**How it showed.** No old data vouches for the block. The invitation is made after the first catch-up, is dated before the restore, and arrives only once that date has passed.

**Cause.** `Declines.wasBlocked` went by the catch-up only while the restore was dated in the future. After that, nothing said that the clock had been fast.

**Fix.** With the catch-up, the leader stores what the host's clock showed. An invitation is new if it both arrives and is dated after that, so this domain's clock has no part in it. A block that is known to have been lifted still spares ten minutes.

Going by the arrival alone was not taken: a host that is itself recovering may send an old invitation later, and a lifted block would then remove a reader. Nor would this domain's time at the catch-up do, since the clock may still be fast then.

**Tests.** `BlockedInvitationsTest.soDoesItIfTheInvitationArrivesOnlyAfterAFastClocksDate` and `late_invitation_gets_past_a_block_after_a_fast_clock.py`, which both failed before.

**Cost.** One row of 16 bytes for each host and shard after a restore, from format 5.
