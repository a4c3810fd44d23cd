# U11: An expired token's sockets went on, and a wrong date ended tokens for good

**Found by** reading the journal. The access tester then saw streams outlive their token across a cut, and the tester of records saw a socket do so under a slow leader. That tester also let a node lead for 3 s with a date 30 days ahead, which ended a hook that had a week left.

**Cause.** Only the root leader's entry ended a session, and that leader went by its wall clock.

**Fix.** Each session ends by its own node's clock, as HTTP calls did already. The entry then only clears up, so it may be late: it follows a clock that has jumped by at most an hour, by `KeyClock`.

**Test.** `LimitedTokenTest.itsSocketEndsAtItsExpiryThoughNobodyHasLoggedThat` and `aLeadersWrongDateDoesNotEndItForGood`. Both failed before.

**Cost.** A timer for each session whose token expires, which fires once a minute. After hours of downtime, a domain with no peers logs expiries late. A node whose clock is slow then honours a token for as long as it is slow.
