# A refused departure stayed off the list, and a second invitation had no badge

**Found** by the outages tester, an independent model, in the web app.

**Cause.** Only a follower told inboxes of a refusal. Dismissing an invitation counted as having written there.

**Fix.** A host tells them too. A new field, `newGuest`, does not count a bare departure as writing, and the app's badge follows it.

**What failed first.** Any departure started the account afresh, so one who had written, left and come back was `invited`, against the documents. The record tester's `unread` check caught it.
The second try still changed `invited` itself, and blamed that check for the rest. A later tester showed that the check was the released sentence, word for word, so `invited` means again what it did.

**Test.** `InboxTruthTest.aDepartureThatOnesOwnDomainRefusesIsAnnounced`, `anInvitationAfterADismissalIsNewUntilItsGuestWrites` and `oneWhoHasWrittenIsNotANewGuestAfterLeaving`.

**Cost.** One read of history for a listed conversation that the account has written in and never marked as read.
