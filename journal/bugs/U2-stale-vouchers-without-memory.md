# U2: A process without the machine's memory left a stale voucher

**Found by** reading [65.1](65.1-stale-vouchers-after-going-back.md), which named it as untried.

**How it showed.** It was never seen on real nodes. A process that cannot use `/dev/shm`, or runs as another user, makes promises and leaves the last voucher as it is. Two such vouchers bear each other out, so one old disk could then lose a saved edit.

**Cause.** Nothing on the disk said that another process had run since the voucher was written.

**Fix.** The folder has a random name, which is part of what the memory knows it by. Any process that starts without that memory draws another.
The node with the old disk gets its old name back, but the loss needs a second stale voucher, and that node's disk is whole.

**Tests.** Two of `MachineMemoryTest`, which failed before. The loss itself was not played.

**Cost.** A 36-byte file in each folder. A folder of 0.4.0 has none and keeps its voucher. After going back to 0.4.0, a node whose folder has one waits once for both siblings, as after a reboot.
