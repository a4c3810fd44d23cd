# Seed 31004302: after an override, accounts lost all their conversations

**Found by** the random simulation. A client was told `DIVERGED` when it resumed, though the server had the same history.

**Cause.** The owner had been barred from every conversation, as someone whose account is newer than its invitations.

1. A root from before its first split was overridden, and gave its keys up again. That split, unlike a first one, did not say where the feed of accounts begins, so it began at entry 0.
2. One copy restarted and replayed its log. Its store had split by then, so it put the old creations of accounts into its feed.
3. The shards compared their accounts, then copied those creations from that copy, and dated them anew.

Open conversations remember whom they have admitted, so nothing showed until the next restart.

**Fix.** The entry that ends the root's muster says that the feed begins there (`RollCall.beginFeed`). It is a logged row, which earlier releases apply alike.
A copy also tells its gateways its place in the feed whenever it begins to serve. It kept its place in the old numbering if the muster changed no account. That was found by reading, and has no test.

The first guess was a fork in the history, from the client's message.

**Test.** `WentBackTest.aRootThatReplaysAfterItsMusterCreatesNoAccountTwice`.

**Cost.** One row. Accounts that were dated anew before this fix stay so, and must be invited again.
