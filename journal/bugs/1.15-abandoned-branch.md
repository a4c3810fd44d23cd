# 1.15: A second restore took an abandoned branch

**Found by** the tester of leads, a model. After an `end-recovery`, a second restore took the given-up versions if their holder answered first, and waited for ever on the holder of the saved ones.

**Cause.** History was logged as it came, and anything else was a bad segment. A shorter branch was not even noticed, since reports had no hashes.

**Fix.** Reports carry hashes. A `Witness` whose head is not in our history is read into a `Branch`, which finds where the two part. If its last entry is later, the log cuts ours back (`Retreat`) and it is fetched. Otherwise the follower has reported.
The host's readers of the dropped branch are told that it diverged. Followers get nothing until the end (`Withheld`), or they would stop on a fork.

**Test.** `SecondRestoreTest`: both orders, shorter and longer branches, a backup that holds the abandoned one, and a follower that has neither. Five of its seven cases failed before.

**Not chosen.** Fetching only once all have reported. One silent domain would hide all recovered history, and `end-recovery` would need the others to be up still.
Key times cannot order branches, since they lag after a restore.

**Cost.** A lagging follower catches up only when the recovery ends. A cut replays the conversation on the loop. A follower of 0.2.0 sends each conversation's last block once more.
A wrong clock could pick the wrong branch: [17.6](17.6-fast-clock-picks-a-branch.md).

## The abandoned branch stopped others

`SecondRestoreTest` later failed after a change of timing. A follower of the kept branch showed its head to the holder of the abandoned one, which answered with its own, and so stopped it as a fork.
A follower whose copy is stopped, or that has not caught up with the host, now keeps the evidence and does not answer. Asking only whether it was stopped was not enough: it had not yet heard from the host.
So a dishonest host can arrange that only one of two followers learns of a fork.

## A thief's branch

That fix let a thief with a valid host key replace even the backup's history, by dating his own later. Under 0.2.0 he could only add to it, or be first.
No rule on signatures and times can help: whatever the host signed after its backup, the thief could have signed.

So the host needs something that the thief lacks, and that an early backup has. That is a random secret in the store. Once restored, a host signs each head beside a MAC of it (`Hallmarks`).
The MAC's hash is then the first sibling in the head's proof, which followers of any release keep. The later branch wins only if it ends in such a head, or is wholly the backup's. Otherwise the recovery waits, and names the conversation.
`StolenKeyRecoveryTest`'s five cases failed before.

**Cost.** A domain that was ever restored or overridden computes one HMAC for each head, and its heads' proofs are 32 bytes longer. That is on a keystroke's path, and was not measured.
With a backup or a branch from 0.2.0, two branches wait for the operator, as they did then. A thief who also has the data or a backup can make hallmarks. One with the key alone can still add to the end of a history during a recovery, as under 0.2.0.
