# 37.3: After a disowned loan, new posts never counted as unread

**Found by** the tester of the loans, a model.

**How it showed.** A reader marked 20 borrowed posts as read. The host returned without them, and its next 20 versions counted as read too.

**Cause.** A mark was a bare version. The same held after a bad entry's cut, a host's retreat, and a restore whose backup had a mark ahead of its history.

**Fix.** A mark also holds the start of its version's hash, and counts only while the history has it (`ReadMarks`). Otherwise it falls back to where the loan began, or to the last version whose number was never another's.

**Not chosen.** Lowering the rows in the cut. A restart replays rows but not a stored cut, which would bring the old mark back.

**Test.** `RestoredFollowerTest.whatTakesThePlaceOfSuchABranchIsUnread`, and `7bc1dc8d:finds/operator/disowned_loan_marks_new_posts_read.py`.

**Cost.** Eight more bytes for each mark. A lost mark that was not in a loan falls back to the conversation's first restore or cut, so some that was read can show as unread.
A mark of an earlier release has no hash, and is believed once the history is that long.
