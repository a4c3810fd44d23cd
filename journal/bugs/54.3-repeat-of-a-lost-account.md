# 54.3: Repeats of a lost account's saved writes were denied for good

**Found by** the tester of [43.3](43.3-key-of-a-misfit-edit.md)'s fix, a model. The 404 was older, and that fix added the 409.

**How it showed.** A restore lost a bot's account, and it was added again. The bot repeated its saved writes before anyone had invited it again. Once invited, it still got 404 and `exists` for those keys.

**Cause.** Such an account is shown an empty document, like any stranger, so its denial was logged though the history has its write.

**Fix.** The node looks in the real document first, and logs no denial for a write that is there. The answer is still a stranger's until the new invitation.

**Test.** `FinalAnswersTest.itsSavedWriteGetsItsFirstAnswerThenThoughItWasRepeatedBefore`, and `7bc1dc8d:finds/operator/repeat_of_a_lost_account_is_denied_for_good.py`.

**Cost.** Such an account's write with a key loads the document.
