# 119.3: After a restore under a fast clock, a change of role gets past a block

**Found by** the tester of restores, a model. It is open, and is what the fix of 114.1 missed.

**How it shows.** No old data vouches for the block. After the first catch-up, Ann adds Bob and changes his role before his server has judged the invitation. He is shown it.

**Cause.** `Declines.followsCatchUp` goes by when the inbox's row was written. A change of role moves that on, so the judgement falls back to the fast clock.

**Attempt.** None, for lack of time. The row of the decline would have to keep the log index at which the first invitation arrived.

**Test.** `change_of_role_gets_past_a_block_after_a_fast_clock.py`, a known issue.
