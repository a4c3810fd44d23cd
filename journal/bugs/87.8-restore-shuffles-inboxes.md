# 87.8: A restore that lost nothing shuffled the host's inboxes

**Found by** the tester of records, a model.

**Cause.** An entry that arrives is placed in inboxes by its age on its host's clock. The domain knew no clock of its own for that, so recovered history counted as new, in order of arrival.

**Fix.** Its own entries go by its wall clock. **Test.** `RestoredInboxTest`. **Cost.** None.
