# 96.1: A leap came long after `Resumed`

**Found by** the independent checker, as the one failed `true_leap` of [0.4.0's last record](../independent-checker.md#the-last-record-of-040). A 0.3.0 peer had sent it, and the checker was suspected.

**How it showed.** `Resumed`, then `Status`, then `Leap`. The protocol says that a leap comes only straight after `Resumed`. Our two clients take a late one, but another need not.

**Cause.** A client that has missed nothing is sent `Resumed` at once, and its conversation is loaded only at the next change. If that brought 256 versions or more, as after an outage, the server then chose a leap.
0.4.0 had the same code. Any answer could come in between, which may be why leaving out the record's statuses did not clear the alarm.

**Fix.** A client that has had its `Resumed` gets updates. The checker's rule is unchanged, so a record with a peer on an earlier release can still break it.

**Test.** `LeapTest.noneComesLongAfterResumed` gave those three messages without the fix. Two earlier stories gave no leap: the first growth must be one large segment.

**Cost.** Such a client reads the updates, as every client that stayed connected does.
