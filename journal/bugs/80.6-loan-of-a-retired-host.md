# 80.6: A restored follower did not borrow a retired host's history

**Found by** the tester of federation, a model.

**How it showed.** The host was gone and retired. A restored follower never got back its own user's saved message, which another follower had.

**Cause.** The keyring gave one answer for a block and a retirement, and `Borrower` takes nothing of a blocked host.

**Fix.** Only the operator's own block stops a loan. Borrowing stays open meanwhile, so it goes on once the block is lifted.

**Test.** `RestoredFollowerTest.alsoIfTheDirectoryHasRetiredTheHost`.

**Cost.** None.
