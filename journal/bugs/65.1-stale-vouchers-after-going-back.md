# 65.1: Two stale vouchers lost a saved edit

**Found by** reading [the design](../vouchers.md), which says that 0.3.0 leaves the voucher alone, and relies on a sibling to dismiss the stale life. That sibling may be stale too.

**Cause.** Two nodes tried 0.4.0 and went back. An edit was saved while the second was stopped. The third then died, the first got a disk from before the edit, and both started 0.4.0.
Each disk was past its voucher, and each voucher named the other's life. So they elected a leader without the third, and the edit was gone. On real processes that took one try.

| Option | Verdict |
|---|---|
| Refuse a disk that is *past* its voucher | A disk that is put back to the moment of going back matches exactly. |
| Two resumed lives wait for a sibling that did not resume | Not built. A silent third node admits a stale life and answers it, so this needs a new proof. |
| **Keep no voucher until the store has format 4** | Chosen. Release 0.3.0 cannot open such a store. |

The format is read when a voucher is first written, not when it is redeemed, because the raised mark is not synced at once.

**Cost.** Until `finish-upgrade`, a restart beside a dead node waits for it, as in 0.3.0, and each message of the log costs one read of the store. That was not timed.

**What remains.** A process that cannot use `/dev/shm`, or runs as another user, also leaves an earlier voucher as it is. That is [U2](U2-stale-vouchers-without-memory.md), since fixed.

**Test.** `stale_vouchers_after_going_back.py`. `restart_beside_the_last_release.py` now expects the wait.
