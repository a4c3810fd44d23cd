# 45.2: After a restore, an account read what had listed its address before it existed

**Found by** the operator tester, a model.

**How it showed.** An address was invited and called `unknown`. Its account was made later, and had no access. After a restore the operator added the account again before that history came back, and it could read.

**Cause.** Invitations and accounts are ordered by their places in the domain's own log, and history that comes back gets a new place.

**Fix.** `Invitations.recall` heeds the server's own statements in such history: `unknown` bars the address, and a later statement or invitation lifts that.
A statement that is still in the outbox is passed over, since it may have crossed a new invitation, and the rows already know better.

**Not chosen.** Comparing the entry's time with the restore's. Those are two domains' clocks, and a cut brings history back too.

**What it does not reach.** The account can read what has come back until the statement has too, which as a rule is in the same segment or the next.

**Test.** `LostAccountsTest.anAccountThatIsBackBeforeTheHistoryGetsOnlyTheAccessThatItHad`. `finds/operator/restore_admits_an_account_to_an_earlier_invitation.py` is right.
