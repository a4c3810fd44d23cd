# 15.2: A departure never left a forked copy

**Found by** the core tester, a model that did not write the code.

**How it showed.** At a follower that had stopped a fork, Bob posted and then left, and both were answered 202. The host saved the post, and still listed him 45 s later.

**Cause.** [4.21's fix](4.21-leaving-overtook-held-text.md) holds a departure until its author's other deltas have left the outbox. They leave when the copy takes their entries, and a stopped copy takes none.

**Fix.** From a stopped copy, a departure goes once those deltas have all been sent, and their time for an answer has passed.

**Test.** `EndedRecoveryTest.aDepartureLeavesAForkedCopyBehindItsAuthorsOtherEdits`.

**Cost.** If the host put those deltas off for that long, the departure can overtake them. They are then refused, and their text is kept.
