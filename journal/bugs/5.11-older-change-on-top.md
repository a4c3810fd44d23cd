# After a change of leader, an older change went to the top of the inbox

**Found** by the record tester, an independent model.

**Cause.** Each leader starts its scale of recency past its predecessor's reserve, a minute ahead. Late entries were placed by their age as if the scale had no gaps.

**Fix.** The stored row lists where the last 1,024 leaders began, and placing an entry steps over those gaps.

**Test.** `InboxTruthTest.anOlderChangeThatArrivesAfterNewLeadersStaysBelowNewerOnes`.

**Cost.** Up to 6 kB more in a row that is written once a minute.
