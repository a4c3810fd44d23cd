# 59.11: A guest who was left as the only owner could not dismiss the invitation

**Found by** a tester, a model.

**How it showed.** Someone was invited as owner, and the inviter stepped down. Dismissing got 409 `last_owner`, so anyone could pin a conversation in a stranger's inbox.

**Cause.** The last present owner may not leave while others remain. Followers repeat that check, so it cannot be loosened while a domain on 0.3.0 may join.

**Fix.** If the caller has never written there, the `DELETE` makes one delta that names another owner and then leaves (`Dismissals`). The heir is present, and has the highest role, as for a takeover. Among equals it is the creator.
The delta then depends on the document, so a repeat takes its operations from the history or the outbox. The inbox still counts it as a dismissal, and not as writing.

**Not chosen.** The guest's domain could call her unknown, and let her go as an absent owner. That is untrue, takes two deltas, and races with the review that would correct it.

**Test.** `ParticipantsTest.aGuestWhoWasLeftAsTheOnlyOwnerCanDismissItAgainAndAgain`.

**Cost.** A dismissal that crosses the stepping down is refused, and must be made again. So is one where everyone else is absent, until the guest has removed them. A delta over a socket is taken as it is.
