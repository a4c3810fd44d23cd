# 80.14: A recovery ended before the directory was read

**Found by** the tester of a rollout, a model.

**How it showed.** A domain was restored on new machines. Its recovery ended at once, without asking a member that the directory had listed later. A saved version then went to another edit.

**Cause.** Later members are only in `learned.pem`, which no export or backup has. The node loaded its first fetch 5 s after its start, and by then had found nobody left to wait for.

**Fix.** A keyring says whether it is *complete*: whether the directory that it follows has been fetched and loaded since the start. Until then no recovery ends, and `status` says why. Borrowing had the same flaw, and waits too.
A node or relay with no `learned.pem` also fetches before it opens its keys, and a node loads each fetch at once. That alone would have mended the tester's case, but not an old `learned.pem`, or a directory that is down.

**Test.** `RestoredHostTest.editsWaitUntilTheDirectoryHasSaidWhoMayHoldTheTail`, `RestoredFollowerTest.alsoIfTheDirectoryIsReadLongAfterTheStart` and `DirectoryRulesTest.aNewMachineFetchesBeforeItOpensItsKeys`. In a quarter of the simulation's seeds, a restored domain now learns late whom it trusts.
Seed 16 then found a relative: a host that was not known yet counted as one that will never answer, so a reader was told that his conversation was lost. Such denials now wait for the directory too, and so does calling a participant undelivered.

**Cost.** While the directory is down or expired, a recovery waits for it or for `end-recovery`. A first start can wait 45 s for a directory that hangs. That node then goes by its exported files, as before, until [a sibling answers](80.14-old-export-and-no-directory.md).
