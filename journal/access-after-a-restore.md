# Access after a restore: one rule that fails closed

## The problem

A restore must not give back access that ended after its backup ([6.2](bugs/6.2-restore-gives-access-back.md)). Release 0.3.0 read the data that was set aside, put every change in order, and let the last one win.
It had four ways to order them: the clock at an epoch's start, the time in an account's row, the length of a log as a stand-in for that time, and descent. It also had a second interpreter of the log, to tell which logged changes had been refused.

Testers found about thirty faults in it, and three stayed open: [39.4](bugs/39.4-fast-clock-hides-a-removal.md), [45.3](bugs/45.3-restore-forgets-a-newer-disabled-account.md) and [45.7](bugs/45.7-disabling-after-going-back.md).
Each is a pair of states that really have no order. A guess that went the wrong way gave access back, and the fix of 45.3 caused [52.3](bugs/52.3-lagging-node-disables-a-newer-owner.md), by guessing the other way and telling other domains.

## The rule

What any old data shows to have ended stays ended, unless something proves that it began again later.

**There is one proof, coverage.** A store has one row that says, for each epoch, how far into that epoch's log it has taken in what ended there: a term and an index. It covers its own epoch as far as it has applied it. A restore adds all the old data that it has acted on.

| Old data | What is done |
|---|---|
| The backup, or data that was acted on already, covers it. | Nothing. |
| It covers all that the domain holds. | It is *proven* later. Its accounts are taken as they are. |
| Neither. So is any that is damaged, or is logged after the domain has gone on. | It is *in doubt*, and can only take away. |

In doubt, an account that is disabled there, or may have lost its credentials there, is *locked*: disabled, with no standing stated, and listed until the operator enables or disables it.
An account that is newer than the backup is locked even if the data is proven, since a late node may know better, and a statement cannot be taken back once an editor has taken over.

Nodes log their findings in turns, the furthest log first. So a lagging node's data is covered by the time that its turn comes, and no two findings about one account are ever compared.

Histories need no coverage to say what is new: the hash chain shows which changes the backup lacks. Tokens need none to end, since an ended token never begins again.

**The real ledger reads the old log** (`Replayed`), over a layer in memory. Only rows, and the hosted conversations whose participants the log changes, are applied.

## Options

| Option | Why it lost |
|---|---|
| Lock on any difference, with no proof at all. It is the least code. | Everyone who had changed a password since last night's backup would be locked, where 0.3.0 kept the new one. And set-aside folders stay, so each later restore would lock them again. |
| A mark for each ending that was acted on, in place of coverage. | It stops repeats, but cannot say that a lagging node's disabling was undone in a sibling's longer log. Roles keep such marks all the same, for a late node whose log is a few entries longer. |
| Let a later restore's data cover an earlier one's, so that the earlier is not read. | It fails open. Restore backup 1, and then the newer backup 2: someone who was invited between the two and removed afterwards is in neither history of the first restore. Only the backup, or a longer log of the same epoch, excuses data from being read. |
| Order one epoch's logs by index alone. | A deposed leader's uncommitted tail can be longer than the log that holds a committed disabling. |
| Log all findings, and let the leader choose. | Three nodes log the same findings, and accounts and tokens need a table of pending rows. |
| A lock as a row of its own, with no account. | Every way in, present and future, would have to look at it. As a kind of `disabled`, it is refused by the checks that exist. |

These were weighed on paper, against the testers' stories. None was built.

**Wrong guess.** The entry of 6.2 rejected running a ledger over old data, for its memory and because that data may be the reason for the restore. Few conversations change participants in an unflushed log, and an entry that throws costs only its own conversations.
Five faults (31.3, 31.8, 36.6, 39.1, 54.2) were differences between the ledger and its imitation.

**An empty start.** A domain that has lost its disks may start empty, be given its list of accounts, and only then be restored. Every password's hash then differs, and the first draft of the rule would have locked everyone.
Data can end only what it had, so an account that was created apart counts only if it is disabled.

## The active format

Release 0.3.0 would refuse a locked account, but would state that it is disabled, and it cannot read the findings. So a restore raises the store to format 4, which that release refuses. All three nodes must be restored by one release anyway.
The way back is to restore the same backup with 0.3.0. Roles that 0.3.0 had logged, and not yet acted on, are still read.

## What it costs

- Data that 0.3.0 or earlier wrote in another epoch has no coverage, so it is in doubt. An account that was disabled there and enabled since is locked, once.
- In doubt no heir is named, so removing the only owner lets an editor take over.
- `restore` opens the keys folder if there is old data.
- `changed_ms` in accounts and `fresh_version` in conversations are still written, since a domain may go back to 0.3.0, which reads them.
- The code went from 1,454 lines to 1,329. What ordered changes and judged logs is gone. A third of the rest makes a removal legal again under the rule of the last owner, which did not change.
