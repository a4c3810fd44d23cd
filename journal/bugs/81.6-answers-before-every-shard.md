# 81.6 and U9: Calls that end access returned before every shard had them

**Found by** the access tester, with four nodes parted two and two. An operator's repeated reset of a password got 204 while old tokens still wrote, and so did the end of a push subscription. The entry for 65.4 had recorded the same of a repeated sign-out's 401.

**Cause.** `AccountChange` listed the changes that wait. A repeat rewrites an unchanged row, which was not on the list.

**Fix.** Every change waits, unless it says that shards may lag: new tokens, expiries and groups. A repeat also outlasts earlier leaders.
A sign-out, or a token's revocation of itself, waits in the same way before it answers 401 to a token that has ended. That wait logs nothing, so an ended token cannot fill the log.

**Tests.** `SharedAccountsTest.soIsEveryOtherChangeAndItsRepeat` and `aRepeatedSignOutWaitsForEveryShardAndAnUnknownTokenForNone`.

**Cost.** While a shard is down, changes of names, subscriptions and SCIM's users answer 503, although they are made.
