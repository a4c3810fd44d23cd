# 37.4: After a disowned loan, a conversation was missing from the inbox

**Found by** the tester of the loans, a model.

**How it showed.** Borrowed history removed a participant, and the host's did not. He could read the conversation, but his inbox lacked it, and no event told of the cut.

**Cause.** Inboxes heard only of history that grew. A bad entry's cut and a host's retreat went unheard too.

**Fix.** The ledger announces every cut, with those who took part before it, and `Inboxes` moves the conversation for them and for those who take part now.

**Test.** `RestoredFollowerTest.inboxesHearThatSuchABranchHasGone`, and `7bc1dc8d:finds/operator/disowned_loan_leaves_the_inbox_stale.py`.

**Cost.** None.
