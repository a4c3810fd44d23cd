# Erasing whole conversations

## The problem

A pasted password stayed on every member's disks for ever. The first design erased one message by deleting it and then dropping the history up to a signed checkpoint.
Reading the code for it found about seventy places that read history or its hashes at any version, and each would have to learn of a floor. It also needs a second way to fetch a conversation, and a way to show text that rests on the host's word alone.
None of that is needed to erase a whole conversation, and everything else is: holds, the scrub, receipts, restores. So that came first. With a successor it already removes deleted text, at the price of the id, all playback and the authors' signatures.

## Who decides, and how members hear

| Option | Verdict |
|---|---|
| A marked delta that removes everyone | A delta holds about 5,000 removals, and a concurrent invitation makes it fail. Former members never get it. An operator and retention would need deletes by a server, and so rule level 2. |
| **The host's word, outside the history** | Chosen. An owner's server asks the host, which checks the role. It works on any stored history, and beside members on 0.5.0. |

The host's operator may erase in either design, so a signature of the owner would protect nobody. A member that does not want to depend on its hosts keeps everything for a number of days.

Every word is repeated until the ledger shows its effect. The host repeats notices, since a member may be away, and a member repeats its receipt, since a hold may end years later.

A hostile host could have a member store a row for any number of conversations that never existed. Answering without a row is not safe while the host still serves the history, since a notice can overtake it. So each host gets 1,000 such rows.
Past that the member answers only once the host has dropped the conversation, and stores nothing.

## Two stages

A hold must keep the history from users and for the operator. A host must also serve a member under a hold that was away. Both are the same state, `CLOSED`: the copy is whole, lists nobody, and takes nothing.
So discovery, exports, the feed and files needed no change. `DROPPED` is version 0, which every reader knew already, and a flag.

The design had holders declare themselves, so that a host need wait only for those. That needs a row for each peer in each shard, kept current through splits and failovers. The host now waits for every member that could answer, for up to seven days.
The price is that one absent member delays the host's own drop. What owners see beforehand is a question that the host passes on.

Holds were first judged as each drop was applied, at a read for each person under a hold. The leader now judges in the background, and the drop only checks that no hold has been placed since.

A member with any hold catches up before it closes, since the versions that it lacks may add the person who is held. It says `kept` only once it has the files too.

## Restores

A restored host must be able to believe a member who says that it erased something. A signature would have to be judged by keys that have since expired or been stolen. The notice instead carries a MAC under the secret of `Hallmarks`, which is in every backup.
A second reader found that the id alone was too little to seal: a host that is restored from before a conversation can use its id again. So the seal covers the time of the first version too.
A restored member learns from the answer to its own want.

An owner's period is the control `!retention`, so that every participant sees it and a recovery brings it back. It erases the whole conversation, since erasing old messages each day would keep one span over the whole history.
It counts from a restore anew. A restore turns the operator's periods off. The period may have been lifted since the backup, and conversations look older than they are until their history is back.

## The scrub

| Place | What it took |
|---|---|
| Rows | Each node has other blocks, and a conversation may have gigabytes of files, so they are not deleted in the log entry. `Purge` goes by the marks in `Keys`, so a new table is covered once it is marked. |
| RocksDB | A compaction of all, with the last level forced. |
| Lucene | The comparison that each start makes, and `forceMergeDeletes` with no allowance. |
| The log | A new file, one entry in it that every sibling has, a flush of the store, and deleting all before it. A reused file keeps old records behind its end, so the spares go too. |

A split leaves a conversation in its parent's log and index, so a scrub covers the whole domain. A copy keeps its progress only in memory, and the root ends a scrub only when all copies say at one time that they are done.
Otherwise a node that had finished could be rebuilt from one that had not.

A late delta for an erased conversation is refused without being logged, and its text is not kept. A repeated post would otherwise put the password back on three disks.

## What is tested, and what is not

`ErasureTest` and `FalseErasureTest` tell the stories in the simulation, and read the stores and log files at each receipt. `ErasureRunTest` erases at random under all of the random runs' faults. Four were left out at first, after 7 of 30 seeds failed with one of them. The test had replaced the checker as the federation's observer, while the visitors that those faults bring still reported to it, so it judged them by an empty history.
The checker now stays, and stops judging a conversation once its host has erased it. The usual runs erase only messages. The system case `erasure` uses history that 0.5.0 stored, a split host, a hold, an old member and a restore, and checks with `find-text`.
That tool could not read an index segment that was not committed yet, which a stopped node often has. It now opens each segment by itself.

[The cost to typists](many-erasures.md) has a page of its own.

Each node writes the audit lines `erased` and `dropped` as it applies the entry. A leader alone would miss those of a failover.

The log's new call had a default of "done". One wrapper did not pass it on, so domains gave receipts with the secret in their logs, which the first test that read the files showed. It has no default now.

Single messages came later: [erasing-messages.md](erasing-messages.md).
