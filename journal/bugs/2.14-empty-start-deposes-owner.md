# 2.14: A domain that started empty let an editor depose its owners

**Found by** the tester of leads, a model. A domain that ran on an empty folder before its restore called its own owner `unknown`, and an editor removed him for good.

**Cause.** `Reviews` took "this store has no such account" for "there was none".

**Fix.** The first leader of an empty or restored store logs the time. For an invitation from before it, the domain makes no statement that would allow a takeover. That covers a backup older than the account too.

**Test.** `LostAccountsTest`. Both losses failed before. A typo that is made owner later is still found.

**Not chosen.** Sparing only those who have written: an owner who only reads loses as much.

**Cost.** An owner from before that start whose account is really gone stays present until the operator adds and disables the account. An owner who is first invited while the domain runs empty is still called unknown.
An account that is newer than the backup still has to be invited again.
