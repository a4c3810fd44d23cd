# 119.3: After a restore under a fast clock, a change of role got past a block

**Found by** the tester of restores, a model. The fix of 114.1 missed it.

**How it showed.** No old data vouches for the block. After the first catch-up, Ann adds Bob and changes his role before his server has judged the invitation. He is shown it.

**Cause.** `Declines.followsCatchUp` went by when the inbox's row was written. A change of role moved that on, so the judgement fell back to the fast clock.

**Fix.** The row of a decline in hindsight, which only format 5 has, keeps the log index at which the first invitation arrived.

**Test.** `change_of_role_gets_past_a_block_after_a_fast_clock.py`, which failed before.

**Cost.** Eight bytes in that row.
