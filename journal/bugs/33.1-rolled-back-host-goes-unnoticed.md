# 33.1: Followers did not notice a host whose disks were rolled back

**Found by** a model that followed a lead: a fork at equal versions in a quiet conversation.

**How it showed.** All three of a host's disks went back to a snapshot. A follower that held as many versions as the host now had, or more, went on as if it agreed, until the next edit.
After a restore or an override it already stopped at once.

**Cause.** Only a new epoch made a follower compare its heads, and a rollback keeps the epoch.

**Fix.** A follower also compares them when the host's first position on a connection is before the one that it subscribed from (`HostPosition.isRewoundTo`).

**Test.** `EndedRecoveryTest.soIsOneWhoseDisksWereAllRolledBack`, whose three cases failed before, and `7bc1dc8d:finds/operator/rolled_back_host_goes_unnoticed.py`.

**Cost.** None on the wire. A follower that is away until the host's log has grown past its old length still notices only at the next edit, as the promises allow.
