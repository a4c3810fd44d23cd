# 59.10: A disabled editor had no status, even on her own domain

**Found by** a tester, a model.

**Cause.** The lists showed only what the history states. A domain states a disabling only of owners, since each statement is a version that moves its conversation to the top of every inbox.

**Fix.** `GET C` and `GET C/participants` add what the asked server knows of its own accounts (`People.absent`). A read of an earlier version still gives what was stated then.

**Not chosen.** Stating every disabling would tell other domains too. But one departure would then reorder the inboxes of all who ever worked with that person, and a peer on 0.3.0 cannot be told not to.

**Test.** `ParticipantsTest.aDisabledEditorIsCalledSoOnHerOwnDomain`.

**Cost.** One read of the store for each of the domain's own participants. The manual now says who sees the status.
