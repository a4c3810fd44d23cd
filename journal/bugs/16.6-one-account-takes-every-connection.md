# Bug 16.6: one account took every connection

Found by the apps tester. With 4,096 open files, one account's 3,200 streams on each node kept everyone else out, the operator too.

**Cause.** A low limit on files lowered the node's connections, but not the account's 5,000. A relative: an HTTP connection that had once borne a token never gave way again, and no share counted it while it was idle.

**Fix.** An account gets half of the connections at most. An account's idle connections give way like an address's strangers: the largest such group first.
A write that is turned away says that there are too many connections.

**Tests.** `FewFilesTest`; `UnfinishedInputTest.anAccountsIdleConnectionsThatFillThePortGiveWayToANewcomer`.

**Cost.** Under 11,000 open files, an account has fewer than 5,000. Two accounts together can still fill such a node, as four can any.
