# 58.1: A cut took the signatures of what it kept

**Found by** a tester, a model, on the real programs. After a second restore had cut an abandoned branch, the host's export failed `verify`, and no newcomer could follow the conversation.

**Cause.** A block has one signed head and each foreign writer's last proof. A cut inside a block keeps entries whose proof lay after it. The host can sign a head again, but not for another domain.
It is one kind with the cost that [6.1](6.1-shown-versions-dropped.md) accepted: a follower that cut off a bad entry never verified again, even after its host had sent good history.

| Place | Finding |
|---|---|
| A recovery's cut | Wrong. An override and one restore lead to the same cut. |
| A follower's cut of failed history | Wrong. |
| A disowned loan | Sound: no block is joined across the start of a loan. |
| A restore or an override alone | Sound: blocks and their row are stored together, and a *suffix* keeps every last proof. |
| Serving, lending, exporting | Sound: they give whole blocks, and blocks end at removals. |

**Fix.** Whoever holds the good branch holds the missing proofs, since each of its segments can be checked alone. The leader reads that history from 2,048 versions before the cut, which no block can span, and keeps the proofs (`Seam`).
It logs the segment that crosses the cut with them. Each node then replaces its own last block. That changes only how a node stores its history, so it needs no new format.
A recovery stores that command in a row before it logs the cut (`Cuts`). Any later leader logs it again, ahead of every edit.

**Not chosen.**

| Option | Why not |
|---|---|
| Cut where a block ends | Each node's blocks end elsewhere. Only version 0 is common to all. |
| Cut to 0, or to the follower's boundary, and fetch again | A follower that then falls silent takes saved versions with it. |
| Cut and continue in one log entry | Needs the new format, and readers learn of a cut by seeing the version fall. |
| Read the proofs after the cut, as a follower does | A follower that is lost just then, and an `end-recovery`, would leave the damage for good. |
| Keep every proof, or join only checked history | A signature for each stored keystroke, to serve a rare event. |

**A wrong guess.** The follower's test first passed without the fix. The same author wrote again just after the cut, and an audit joins an unsigned block to the next, so that proof covered the earlier ones.

**Tests.** `CutBranchTest`: all three cases fail without the mending, and the one that kills the leader at the cut fails without the row. `ShownVersionsTest.whatIsLeftOfTheBlockVerifiesOnceTheHostGoesOnHonestly`: all four fail without it.

**Cost.** Up to 2,048 versions are read again after each cut. One flag in a conversation's row, and one table that is nearly always empty.
A follower's export still fails from its cut until the host sends the next version, and for good if the host's earlier history then fails its check.
A node of 0.3.0 ignores the proofs.

The same change moved the host's recovery from `follow` to `recovery`. `Appender` had mixed both sides' rules behind `copy.hosted()`; the host's are now in `BranchAppender`.

**Checked by a tester.** `LongBranchesTest` cuts twice, among three branches of a history of over 2,048 versions whose writers come and go.

**What 0.3.0 had cut** stayed as it was in 0.4.0. From format 5 it heals by itself.

- In a domain that was ever restored, each node looks after its start through the hosted histories that were ever cut (`HoleSearch`). It logs each block that lacks a proof.
- The leader wants those versions from each member in turn, with the messages of a recovery (`Patcher`). It checks the hashes, signatures and keys, and logs the segments as rows.
- `Histories` serves such a *patch* in place of the block. Rewriting blocks in the middle of a history was not built: each node's end elsewhere, and may be packed.

`UnsignedBlockTest` and the system test `history_that_the_third_release_cut` show it. It costs such a domain one scan of its conversations' rows at each start, and a member sends the rest of that history once. If no member has the versions, nothing can bring the signature back.
