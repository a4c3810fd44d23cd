# 122.4: Saved deletions lock a conversation with long links (open)

**Found by** the operator's tester, a model, after [114.4](114.4-long-links-on-a-small-node.md)'s fix.

**How it shows.** 85 linked passages from 0.4.0, on a node of 1.25 GiB. An editor deletes every other character. Each edit is saved, until one takes the measure past the limit. Then reads, deletions and that editor's removal get 503, until the node has more memory. Nothing is lost.

**Cause.** Such a conversation is past the limit by its bulk, and is shown only because a link counts once for each run. A deletion adds no bulk, so it is taken, but it splits runs. `Intake` measures only before an edit.

**No fix was built.** We read the code, and weighed three:

- **Take deltas that only change people.** `Documents` refuses to load the document by the same measure, and `DocumentSaver` to store it. Those checks keep a small node from running out of memory.
- **Measure after the edit, and refuse it.** The log's decision would rest on a measure that depends on how each node has packed the document.
- **Have the leader refuse a deletion that could split too many runs.** It looks possible. It needs a bound on what each waiting delta may add once it is rebased, and it would refuse some deletions that fit.

**Test.** `deletions_lock_a_conversation_with_long_links.py` is a known issue.
