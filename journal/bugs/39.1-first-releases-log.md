# 39.1: A restore over 0.1.0's log took saved invitations as refused

**Found by** the tester of [36.6's fix](36.6-refused-for-an-unknown-account.md), a model that did not write the code.

**How it showed.** Nodes of 0.1.0 were killed and restored. Someone who had been removed read new text, and someone who had been invited again was removed.

**Cause.** That fix knew an account of the log only by the row that dates it, which 0.1.0 did not write. And 0.1.0 never refused an invitation for its account.

**Fix.** An entry is judged by the rules of its format, and a logged account without a date counts as old.

**Test.** `RoleSearchTest`.

**Cost.** None.
