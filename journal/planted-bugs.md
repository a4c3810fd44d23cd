# What the simulation catches

A simulation that passes says little until it has been seen to fail. The seeds below are those of cc17dd5 or shortly before.

## Planted bugs

`simulation/planted/` holds each bug as a patch. `simulation/planted/run` applies one at a time to a
scratch copy, and runs seeds from 1 until one fails. Any change to the servers reshuffles the seeds.

| Bug | First failing seed | How it showed |
|---|---:|---|
| Acknowledge before fsync | 5 | Version 14 was opened after 17 was shown. |
| Forget duplicates on failover | 3 | A delta was applied, then refused. |
| Let an unproven node vote | 7 | A node stopped with an exception. |
| Show an uncommitted version | 7 | A domain had another entry at one version. |
| Open without waiting for the latest commit | 9 | Version 88 was opened after 92 was shown. |
| Report the store complete too early | 1 | Version 1 was opened after 2 was shown. |
| Do not store the outbox | 18 | An outbox never emptied. |
| Forget refusals when a conversation leaves memory | 44 | An outbox never emptied. |
| Send history to a removed domain | 3 | It got a version past its removal. |
| Leave a removed user's conversation open | 3 | They got a version past their removal. |
| Never repeat the last packet | 75 | A follower never caught up. |
| Store a follower's position before its history | 3 | A follower never caught up. |
| Take a position although an earlier packet is missing | 3 | A follower never caught up. |
| Send a position past changes that are being gathered | 1 | A follower never caught up. |
| Let a deposed leader answer wants | 10 | A follower never caught up. |
| Take edits while recovering from a backup | 7 | A delta was refused for no reason. |
| Wait only for the peers that the backup knows | 58 | A follower stopped a conversation. |
| Let the key time follow the wall clock | 2 | An export failed its audit five years on. |
| Vouch for no root | 1 | A follower stopped a conversation. |
| Do not check base hashes | 2 | An entry was written against another history. |

Those in `planted/log/` need a fault within a disk write of a commit. 1,500 federation seeds miss them, so they run in [the log's own simulation](../docs/testing.md#the-simulation).

| Bug | First failing seed | How it showed |
|---|---:|---|
| A barrier waits only for the leader's commit index | 1 | A barrier ran before an entry that a follower had applied. |
| A follower commits before its own disk has the entry | 213 | A barrier ran before an entry that had been applied. |
| A follower commits by an earlier leader's word | 3,814 | The same. |
| After a failed read, any store will do ([1.2](bugs/1.2-passing-read-errors.md)) | 29 | A node served without entries that had been committed. |
| An override hides a restore ([1.5](bugs/1.5-override-of-a-lone-restore.md)) | 2 | A store had a gap. |

One more bug, applying the log again without skipping what a conversation already holds, passed
1,000 seeds. Orders and appends ignore repeats by themselves, so that skip is a second guard, which the
simulation does not test.

## Results and cost

On 1a741704, the 100,320 seeds from 73,000,000 pass. [Three of them](independent-checker.md#checking-020)
failed before the last fix. On c64238a, 2,400 passed with the limits of feeds, fetches and credit cut to
a handful. Rare bugs could still hide: [two earlier ones](lost-history.md) took 167,600 seeds to find, and
[another](quiet-conversations-in-the-simulation.md) passed 104,000.

A seed took 0.72 CPU-seconds on 8-core virtual machines with one process to a core, so 100,000 take about 20
core-hours.
