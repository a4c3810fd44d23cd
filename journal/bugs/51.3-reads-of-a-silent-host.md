# 51.3: Reads that waited for a silent host held up local ones

**Found by** a tester, a model, as a lead from reading the code. A fixer showed it.

**How it showed.** With a host's link down, 100 accounts kept asking one node for a conversation of that host that it did not have. Another account's reads of a local conversation took 9.9 s, or got 503.
With a conversation that the node did have, it did not show.

**Cause.** Each such read holds 2 MiB of the 128 MiB for calls while it waits 5 s for the host. So 64 accounts fill that, and none holds enough to be displaced.

**Fix.** Reads of other hosts' conversations may have three quarters of it (`Budget.followedReads`), under the same rules of shares.

**Test.** `CallQueueTest.readsThatWaitForOtherHostsLeaveRoomForALocalOne`, and `tests/system/servers/reads_of_a_silent_host_hold_up_local_ones.py`.

**Cost.** A node with the usual heap runs 48 such reads at once, where it ran 64.

**What remains.** They still hold up reads of a third host's conversations. Pages of inboxes that wait for a host are not counted in this part.
