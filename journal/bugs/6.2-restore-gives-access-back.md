# 6.2: A restore gave access back

*Superseded by [the rule that fails closed](../access-after-a-restore.md), as are the fixes of its later faults that put changes in order or judged an old log.*

**Found in** the project's own records, and shown on the real programs. After a restore over intact data, someone who had been removed from a conversation within the domain read new text, and so did a disabled account. A removal that a follower held stayed in force.

**Cause.** Nothing read the data that a restore sets aside.

**Fix.** `restore` searches every set-aside store and its log (`WithdrawalSearch`), and leaves what it finds in a file. The three nodes may find different things, and their restored stores must be equal,
so each node puts its finds into the log before it serves (`Withdrawals`). The latest row of an account wins. Once the recovery has ended, and before any edit, the leader orders the lost changes of participants again (`RepeatedChanges`).

**Options that lost.**
- A bar beside `Invitations` needs no delta. But it leaves the person on the list, and cannot reach another domain's participant or lower a role.
- Repeating only removals fails when an owner hands over and leaves. So all changes are repeated, in conversations where someone lost access.
- Running a ledger over the old data would tell which logged deltas were refused. It needs keys and the memory of a node, on data that may be the reason for the restore. Ordering them again lets the same rules refuse them.

**Wrong guess.** The first note said that a server cannot write a removal into a history. A host signs for its own users, so it can repeat what they sent.

The first version had six faults, which its tester found: 21.1 to 21.6.

**What no fix can reach.** If every node's old data is lost and no follower holds the change, nothing is left to know it from.

**Tests.** `RestoredAccessTest`: accounts, tokens, a handover, two restores, and one readable node of three. Its first case was the one marked as expected to fail.

**Cost.** A restore reads the history that was written since the backup. A repeated change has a new version and time.
One that was refused in the last seconds for another reason than its author's role takes effect.
To undo a break-in, the operator must move the data folders away first.
