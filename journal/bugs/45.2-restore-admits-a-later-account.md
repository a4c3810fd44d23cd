# 45.2, 52.1 and 52.2: After a restore, an account read what had listed its address before it existed

**Found by** the operator tester, a model.

**How it showed.** An address was invited and called `unknown`. Its account was made later, and had no access. After a restore the operator added the account again before that history came back, and it could read.

**Cause.** Invitations and accounts are ordered by their places in the domain's own log, and history that comes back gets a new place.

**Fix.** `Invitations.recall` heeds the server's own statements in such history: `unknown` bars the address, and a later statement or invitation lifts that.
A statement that is still in the outbox is passed over, since it may have crossed a new invitation, and the rows already know better.

**What failed.** The first version heeded every such statement, so as to need no clock. The tester of the fix found two faults in it.
In 52.1 a domain that had run empty for a moment called all its users unknown, and the right backup's accounts then lost those conversations. So a statement now counts only if it is dated before the restore, and only for an account that the backup lacks.
In 52.2 a node that had admitted the account before the statement came remembered that, and kept admitting it. By reading, it could also remember an address that had no account yet.

**Open.** The account can read what has come back until the statement has too, and a socket that it opens then stays open. As a rule the statement is in the same segment.
Barring every invitation from before the restore would lock out each account that was added again in good faith. `LostAccountsTest.theAccountIsBarredUntilThenToo` is expected to fail.

**Tests.** Four more of `LostAccountsTest`, and the scripts of 45.2, 52.1 and 52.2.

## Fixed in 0.4.0

An invitation from before the restore, of an account that was added since, is *awaited* as it comes back (`Invitations.awaitRest`). It admits nobody, and nobody is denied meanwhile.
The leader's review asks the host how far the conversation goes, and logs the end of the wait once the copy has that much. By then any statement has come back too.

**Not chosen.** Each node could note for itself that a copy has caught up. An inbox asks no host, so it would show the conversation too early, or never.

**Tests.** `LostAccountsTest.theAccountIsBarredUntilThenToo` and `anAccountThatOpensItMeanwhileWaitsForTheRest`.

**Cost.** Such an account waits a second or two longer than its history, and cannot read what other followers have lent while the host is away. The host's dates still say what came before the restore.
