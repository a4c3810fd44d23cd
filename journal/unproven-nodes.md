# Unproven nodes, eras, and how the log is tested

## The problem

Raft assumes that a disk never forgets. An empty or rolled-back node that votes can elect a leader without
committed entries, and it cannot tell that it was rolled back. The rule in `docs/replication.md` had passed
in a model, but not on the library.

## Reading the rule

"Its acknowledgements count only under a leader whose term both other nodes have confirmed" could mean that
each reports exactly that term, or that neither reports a higher one. We built the second: the node stays
silent until both have reported, and adopts the highest term. The danger is a vote that the node cast and
forgot. Its candidate is one of the two, whose report is then at least that term, so no earlier leader can
count the node. Asking for equality adds no safety, and stalls two nodes if the third dies just after an
election.

Votes are filtered before the library sees them: one vote is passed on only if voter and candidate are both
proven, or the third node has granted too. Pre-votes are filtered alike, so an unproven pair raises no terms.

Every storage failure and rebuild starts the node over, unproven. That leaves one recovery path, the one
that every start uses.

## Overrides and restores fork history

After either, some node may hold committed entries that the domain no longer has. MicroRaft answers
"matched" to anything below its commit index without looking, so it would diverge silently. Comparing terms
ourselves is not enough: the survivors can reuse a term, and the store can be ahead of the log. So both begin
an era, far above every term in use, and a node of an earlier era rebuilds. A lone restored node would
thereby overrule two healthy ones, so that case waits for the operator.

## Does the simulation have teeth?

The first version injected faults at random times on fast disks. It passed 5,000 seeds at once, which showed
little: acknowledging before fsync, planted on purpose, failed only 3 seeds in 1,000. The second aims half its
faults at the moment after a commit or a change of term, gives each seed its own disk and network speed, and
watches the terms on the wire.

| Planted bug | First version, of 1,000 | Second, of 2,000 | First failing seed |
|---|---|---|---|
| A follower acknowledges before fsync | 3 | 115 | 24 |
| The leader counts itself before fsync | 2 | 15 | 24 |
| An unproven vote counts | 18 | 48 | 42 |
| An unproven candidate needs only a majority | 2 | 9 | 76 |
| Reports do not echo the nonce | 9 | 7 | 194 |
| Proof at the commit index | 716 | 1,095 | 0 |
| The term is not saved | 0 | 1,236 | 2 |
| A barrier ignores the entry that opens a term | 853 | 1,331 | 0 |
| Compaction without a flush | 207 | 185 | 5 |
| Segments are joined unchecked | 641 | 700 | 0 |
| Votes do not echo the ballot | 0 | 1 | 1,474 |
| A barrier ignores the replier's term | 1 | 1 | 1,667 |
| One report is enough | 1 | 0 | |
| Reported terms are not adopted | 0 | 0 | |
| A higher term in a pre-vote refusal is ignored | 0 | 0 | |
| A replaced entry still counts as on disk | 0 | 0 | |
| Half a copied store is accepted | 0 | 0 | |

Random search is poor at the last seven, which need several steps in order. Each has a scripted test that
fails with the bug planted.

## What it found

The second version failed 102 of 5,000 seeds without any planted bug. A rebuild that outlasted the log kept
for an absent node ended too far behind, and began again, forever. A rebuilding node now answers heartbeats,
and the leader keeps eight times as much log for a node that it hears. The same seeds then passed.
