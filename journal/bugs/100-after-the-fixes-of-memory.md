# 100.1 and 100.2: What the fixes of memory caused

**Found by** the memory tester, who was asked to break the fixes of [94.1](94.1-large-documents-at-once.md) and 94.4. Release 0.4.0 has neither. Causes are from reading.

| Bug | How it showed | Cause | Fix to try |
|---|---|---|---|
| 100.1 | Each page of an inbox took 10 s, was empty, and led to itself. | `Listing` needs a private reply and its parent in one step. If both do not fit, each displaces the other. | Keep the reply's people, as for a parent in another shard, and read the parent alone. |
| 100.2 | A small follower answered 503 for a conversation with 1.4 MB of bold text, even once that was deleted. | The bound counts 56 bytes for each formatted character, though all share one style. A follower cannot get past that entry. | Count runs of one style. |

Both are open, since they came too late to try. The fixes stay, because the bugs that they removed ended nodes.

**Tests.** The tester's two scripts in `tests/system`, which are expected to fail.
