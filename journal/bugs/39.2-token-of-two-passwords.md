# 39.2: A restore ended a token that had outlasted two changes of password

**Found by** the tester of [36.6's fix](36.6-refused-for-an-unknown-account.md), a model that did not write the code.

**How it showed.** With one node stopped between the changes, the token answered 401 in one restore of eight.

**Cause.** The first node to log its finds set the token's generation, while the one that knew most set the account's.

**Fix.** A token's generation rises to the highest that any node found.

**Test.** `RestoredAccessTest.aTokenThatOutlastedTwoPasswordsIsKeptWhicheverNodeLagged`.

**Cost.** A token that only a late node knew to have outlasted a password ends.
