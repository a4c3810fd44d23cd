# U29: A backup broke off when a copy that it read was moved or restarted

**Found by** reading: [the design](../backups-of-several-shards.md) left it out. Moves start by themselves, so a nightly backup could fail with no fault.

**Cause.** One copy holds each shard's frozen view, and the command tried once.

**Fix.** `lattice backup` begins again at a new moment, at whichever node serves, and gives the domain a minute to heal. It makes five tries.

**Not chosen.** Another copy cannot carry on, since it has no view of that moment, and its rows are packed differently. Holding moves back would let a slow reader delay a repair.

**Tests.** `ProxyTest.aBackupThatBreaksOffBeginsAgain`, which failed before, and `backup_breaks_off_when_a_node_restarts.py`.

**Cost.** What was read is read again. A program that calls `/admin/backup` repeats that itself. While a shard is down no backup can be whole, so it is still refused.
