# Any exception in applying the log ended the domain

**Found by** a tester, which is a model, through [a long ban](150.1-a-long-ban-ends-the-host.md). That input is refused now, but the next such bug would have done the same: every replica applies the same entry, ends, and meets it again at each start.

**Fix.** A conversation whose work throws is *parked*.

1. The entry's writes are dropped. The replica notes the conversation and the index in its store.
2. It closes its state machine, and applies the log again from the settled entry (`ReplicatedLog.reopen`). It keeps its vote meanwhile. That is the path of every restart, so nothing has to be undone in memory.
3. From that index on, the conversation's commands are set aside in the store. It cannot be loaded, which every caller already handles for one that is too large.
4. The replica tells its siblings. If one has applied that entry to the conversation, the replica has diverged, even if it leads. A leader logs no head of what it has parked.
5. If all have parked it at one index, `lattice resume` logs an `Unpark`. Commands that any replica may have applied before are applied, and the others are dropped. If nobody can have applied the entry that threw, its deltas are refused.

A listener decides nothing, so one that throws at news of a conversation is logged and passed over. The replica then starts afresh, at most once a minute.

| Option that lost | Why |
|---|---|
| Catch, and refuse the delta | The copy is half changed, and a sibling with another stack or release may have saved it. |
| Skip the commands, and keep none | After a restart the entry that throws may be one that was saved and sent long ago, say if the stored document does not load. Only the log has it then. |
| Apply the kept commands when a mended release starts | Replicas would do so at different times, over different rows. |
| Begin a new life, as after a failed disk | Two nodes that do so while the third is down cannot prove their disks, and the domain stops. |
| Unpark without the operator | A host's history that throws would interrupt the shard every few seconds. |
| Unpark on the word of two | The third may have shown the edit as saved. |

**Test.** `ParkingTest`, in which a row throws when it is read for an entry. No input is known that does it to real processes. With a build that threw at one title, three real nodes parked a conversation, kept that through a kill, and resumed it. Posts to another waited 0.4 s at most.

**Cost.** Each parking and each `resume` interrupts its shard once. `Unpark` needs format 7, and 0.6.0 does not know that a conversation is parked. A keystroke pays a look-up in an empty map.

**What stays.**

- An exception in storing a copy, or in applying rows of accounts, still ends the node. So does running out of memory, and an endless loop holds it.
- Replicas that fail while they apply old entries again may park at different indexes. All but those with the latest must then be replaced.
- Commands that are applied late go by the accounts and groups of that time. All replicas agree, but an invitation that was decided before a restart could be decided otherwise, and followers would then stop their copies.
- A restored host's recovery waits for a conversation that it parks, until `resume` or `end-recovery`.
- A parked conversation cannot be erased until it is resumed.
- Kept commands have no bound but the conversation's own traffic.
