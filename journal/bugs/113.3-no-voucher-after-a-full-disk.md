# 113.3: A node that booted on a full disk never kept a voucher

**Found by** the storage tester.

**How it showed.** Long after the node had room again, a plain restart of its process beside a dead sibling stopped the domain. The only warning blamed `/dev/shm`.

**Cause.** A process that finds no voucher gives the folder a new name ([U2](U2-stale-vouchers-without-memory.md)). If that write failed, it went without the machine's memory for good. So did a shard whose folder could not be made at once.
It also made promises under the old name once the disk had room, so an older voucher could still have fitted.

**Fix.** The memory is mapped whatever the disk says, and fits no folder until the name is written. Opening the store tries that again and fails without it, and the log repeats the opening as for any full disk.
Overwriting the name in place lost: a new folder has none, and some file systems need room for that too.

**Tests.** Two of `ShardFoldersTest`, seen to fail, and `start_on_a_full_disk_costs_the_voucher_for_good.py`.

**Cost.** None. A folder that takes no new file could not open its store before either.
