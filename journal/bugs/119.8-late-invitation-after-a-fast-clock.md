# 119.8: After a restore under a fast clock, a delayed invitation gets past a block

**Found by** the tester of restores, a model. It is open, and is what the fix of 114.1 missed.

**How it shows.** No old data vouches for the block. The invitation is made after the first catch-up, is dated before the restore, and arrives only once that date has passed.

**Cause.** `Declines.wasBlocked` goes by the catch-up only while the restore is dated in the future. After that, nothing says that the clock was fast.

**Attempt.** None. Going by the catch-up always would be one line, but would apply to every restore. If a catch-up can miss a conversation, a lifted block would then remove a reader, which cannot be undone, and no tester was left to look for that.

**Test.** `late_invitation_gets_past_a_block_after_a_fast_clock.py`, a known issue.
