# One delta's work held up other conversations

**Found by** a tester, which is a model, on 0.6.0. The last three rows were found while fixing it, by timing the worst delta for each kind of operation.

| How it showed | Cause | Fix |
|---|---|---|
| After a reader's refused delta, nobody at that host could delete a long text for 18 minutes. | The leader rests for the work that a delta claims, and the claim had no bound. | A delta that claims more than the limits is refused before it is logged. No claim counts for more than the limits, which is 0.75 s. The rest ends when a reader or a stranger is refused. |
| 37,000 settings beside 63 long attributes took 5.7 s on every node. | Each copied all attributes twice, and each check of a lock searched them. | `StagedAttributes` keeps the keys in a set, and merges once: 30 ms. The merge counts as effort. |
| A reader who took over 9,000 times in one delta, among 50,000 readers, took 30 s. | Each time walked all participants. | The answer is kept for the delta: 20 ms. |
| 10,000 formats of one letter beside 120 items with nearly equal attributes of 8 KB took 0.9 s, and about 40 s with attributes of 240 KB. | Each compared the leaf's styles by value. | Heavy styles are compared by instance: 60 ms. |
| 9,000 formats that heap keys on one letter took 0.5 s, and counted as almost no effort. | The estimate saw only the attributes from before the delta. | It adds those that earlier operations give. |

No rule changed, so no format or level is needed.

**Options that lost.** Ending the rest at every refusal: an editor's delta can do all its work and fail in its last operation. Capping a step at its message's size: the paste that makes the message long may be in the same queue.

**Tests.** `ExcessTest`, `EffortTest` and `CostlyDeltasTest`. The last bounds the thread's processor time, at many times what the deltas take.

**Cost.** A delta that is past the limit on items gets `too_large`, where it may have got `forbidden` or `does_not_fit`.

**What stays.** The limits themselves allow 8,000,000 merges of attributes, which took 1.4 s in a cold process. They are part of the protocol. Such deltas are paced, and accounts take turns.
