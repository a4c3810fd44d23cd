# A refused departure stayed off the list, and a second invitation had no badge

**Found** by the outages tester, an independent model, in the web app.

**Cause.** Only a follower told inboxes of a refusal. Dismissing an invitation counted as having written there.

**Fix.** A host tells them too. A delta that is only its author's departure is not writing.

**What failed first.** Any departure started the account afresh, so one who had written, left and come back was `invited`, against the documents. The record tester's `unread` check caught it.

**Test.** `InboxTruthTest.aDepartureThatOnesOwnDomainRefusesIsAnnounced`, `anInvitationAfterADismissalIsNewUntilItsGuestWrites` and `oneWhoHasWrittenIsNotANewGuestAfterLeaving`.

**Cost.** One read of history for a listed conversation that the account has written in and never marked as read.
