# 10.1: Replacing nodes never ended a split

**Found by.** The tester of the core's fixes, a model that did not write the code.

**How it showed.** A domain that 0.2.0 had split was upgraded, and the one node with the followers' history led. The other two were replaced in turn, as
the manual said, twice each. Both still held the other history.

**Cause.** A rebuild asks the sibling that does not lead, so the two copied each other. The tests had so short a log that an empty node decided it anew.

**Fix.** A follower that differs from the leader gives no store. With no leader it still does, since an election may need that rebuild.

**Test.** `DivergenceTest.nodesThatAreReplacedInTurnGetTheLeadersHistoryAndNotEachOthers`, and two cases for the other choices. On the upgraded domain,
replacing in turn and emptying both at once each ended with three nodes serving the chosen history. The case needs 0.2.0, so it has no script in `7bc1dc8d:finds/`.

**Cost.** To give up a history that two nodes serve, an operator must empty both at once.
