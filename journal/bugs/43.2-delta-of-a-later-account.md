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

**What remains.** The refusal comes sooner than a stranger's (390 ms against 514 in the simulation), and the document counts towards the account's share of memory until then. `itsRefusalTakesAsLongAsAStrangers` is expected to fail. No fix was tried.
