# A refused departure stayed off the list, and a second invitation had no badge

**Found** by the outages tester, an independent model, in the web app.

**Cause.** Only a follower told inboxes of a refusal. Dismissing an invitation counted as having written there.

**Fix.** A host tells them too. An account whose last delta was its own departure has not written since.

**Test.** `InboxTruthTest.aDepartureThatOnesOwnDomainRefusesIsAnnounced` and `anInvitationAfterADismissalIsNewUntilItsGuestWrites`.

**Cost.** One read of history for a listed conversation that the account has written in and never marked as read.
