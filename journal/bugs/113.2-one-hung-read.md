# 113.2: A leader with one hung read kept the lead

**Found by** the storage tester, after [108](108-after-the-fixes-of-disks-and-memory.md)'s fix of hung reads.

**How it showed.** One place in a table of a large store hung for whoever read it. Posts to that conversation got 503 for as long as anyone opened other cold conversations at the leader, which stayed ready.

**Cause.** `ReadAhead` gave up after 10 s in which no read had ended. On such a store some read ends nearly always.

**Fix.** Only the end of the oldest read renews those 10 s. The loop then reads for itself, and if that hangs, a sibling takes over.
A deadline from each read's submission lost: thousands may queue behind a slow disk that is well, and the loop would read them all.

**Tests.** `ReadAheadTest`, seen to fail, and `one_hung_read_beside_others_is_never_given_up.py`.

**Cost.** After a single read of over 10 s, the loop does the waiting reads itself, on a busy node as it did on an idle one.

**An untraced failure.** With this fix and those of 113.3, 114.4 and 116.4, one of 40 random seeds failed. We had cut off the output that named it, so its cause is unknown. The 300 seeds from 52300100 passed on the same build.
