# 6.4: The pace takes stalls for queues (open)

**Found by** the project's own runs: see [what-passes-for-a-queue](what-passes-for-a-queue.md).

**Shown** in a model of the pacer alone, not on the real system. With 10 ms of jitter and stalls for two thirds of the time, a new pace stays at 0-2% of a 200 Mbit/s link. Without the jitter, or with stalls for half of the time, it mostly reaches 50-95%.

**Tried.** A delay that falls by half at once was taken for a stall's end, and not for a queue. That gave 1-14%, and raised the queue's p99 from 61 to 104 ms on a long link and from 17 to 29 ms on a wide one. It was taken out again.

**Not run:** `hot.json` at `--rate 5`.

**Test.** `PacerTest.aPaceThatStartsAmidStallsStillGrows`, expected to fail.
