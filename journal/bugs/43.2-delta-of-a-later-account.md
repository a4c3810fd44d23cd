# 43.2 and 54.1: An account that was newer than its invitation got no answer to a delta

**Found by** the record tester, a model.

**How it showed.** The delta was deferred 14 times in 20 s, while one to an unused name got `not_participant`. So the account could tell that the conversation exists.

**Cause.** The host lists the address and would take the delta, so the account's own server must not pass it on. It only deferred it.

**Fix.** After the same wait for the host as a stranger has, the server logs its own refusal, in the host's words, and keeps the text.
It loads the document first. An account that a restore lost may repeat deltas that are saved, and those must not be refused.

**What failed.** The tester of that fix showed (54.1) that a node which lagged gave the refusal though a new invitation was already saved. It now catches up first (`aLaggingNodeDoesNotRefuseSuchAnAccountOnceItIsInvitedAgain`).

**Test.** `FinalAnswersTest.anAccountThatIsNewerThanItsInvitationIsRefusedAsAStrangerIs` and `aSavedDeltaIsNotRefusedThoughARestoreLostItsAccount`, and `7bc1dc8d:finds/record/delta_of_a_later_account_is_never_answered.py`.

**Cost.** Such an account's unsent edits used to wait for a new invitation. Now they are refused, and listed under `/refused`.
The look-up in a hash set that was made for each run of deltas is now made each time that deltas are passed on.

**What remained, and its fix in 0.4.0.** The refusal came sooner than a stranger's (390 ms against 514 in the simulation), since a stranger's delta went on to the host.
Padding the one to match the other would need a model of the host's delay. So the stranger's path was deleted instead: once the copy holds all that the host had, the author's own server refuses both, in the same lines of `SubmittedRun`.
The document is loaded only if the account may have been lost (`Access.mayBeLost`): the domain was restored, or the history is older than its store. There a large document can still delay the refusal.
Tests: `itsRefusalTakesAsLongAsAStrangers`, which now bounds the time from both sides, and `norDoesItWaitForTheDocument`.

**That went too far at the host.** Seed 31 of the simulation sent a creation and then, under another writer, a delta to the same name. The second was judged a stranger's before the creation was ordered, and its refusal was logged after it, so the owner was told `not_participant`.
A refusal that is decided outside the log can land behind the invitation that makes it wrong. At the host a stranger's delta therefore goes through the log again, after the same barrier as a barred account's.
