# 1.15: A second restore took an abandoned branch

**Found by** the tester of leads, a model. After an `end-recovery`, a second restore took the given-up versions if their holder answered first, and waited for ever on the holder of the saved ones.

**Cause.** History was logged as it came, and anything else was a bad segment. A shorter branch was not even noticed, since reports had no hashes.

**Fix.** Reports carry hashes. A `Witness` whose head is not in our history is read into a `Branch`, which finds where the two part. If its last entry is later, the log cuts ours back (`Retreat`) and it is fetched. Otherwise the follower has reported.
The host's readers of the dropped branch are told that it diverged. Followers get nothing until the end (`Withheld`), or they would stop on a fork.

**Test.** `SecondRestoreTest`: both orders, shorter and longer branches, a backup that holds the abandoned one, and a follower that has neither. Five of its seven cases failed before.

**Not chosen.** Fetching only once all have reported. One silent domain would hide all recovered history, and `end-recovery` would need the others to be up still.
Key times cannot order branches, since they lag after a restore.

**Cost.** A lagging follower catches up only when the recovery ends. A cut replays the conversation on the loop. A follower of 0.2.0 sends each conversation's last block once more.
A wall clock that was wrong by more than the time between two branches picks the wrong one. A thief with a valid host key can replace history during a recovery, not only add to it.
