# 58.3: After a restore, the repeat of a saved write got 404 for good

**Found by** a tester, a model, on the real programs.

**Cause.** Two. A held departure is denied without asking the host, but one from a backup may have been answered long ago, and its author invited again.
And a logged denial was read before the history, so it outlived the proof that it was wrong.

**Fix.** Both, since each alone leaves a wrong answer: the first a denial that was logged for another reason or by an earlier release, the second a 404 that later turns into 201.
- One predicate says whether a copy may lack what the domain had before a restore (`mayHaveLost`): a hosted one during the recovery, and a followed one while it is stopped, or until the node has once seen nothing of that host's missing.
  Meanwhile a departure settles nothing, for sockets and HTTP alike, and no denial is logged without the host's word.
- A write that the history has is saved, whatever was logged about its key since.

**A relative,** found by reading and then shown. In a recovery, the repeated creation of a private reply was logged as `forbidden` if one of its people had left the parent meanwhile. The same predicate makes that 503.

**Options.**
- Never trust a departure in a domain that was ever restored. That breaks the documented 404 for good.
- Trust it once the copy has grown since the restore. A link can fail halfway through the catch-up.
- Log a row for each host that has been caught up with. It would survive a restart, but needs a new row, and only spares the case under Cost.

**Test.** `HeldDepartureTest` and `RepeatAfterRestoreTest`. The private reply's test first passed without the fix: with two domains the recovery was over before the parent's host had answered. It needs a third that is away.

**Cost.** In a domain that was once restored, a node that starts while a host is down answers 503 instead of 404 to someone who has left, until that host is back.
