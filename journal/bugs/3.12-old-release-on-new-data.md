# An earlier release started on upgraded data

**Found by.** The operator tester, a model that did not write the code.

**How it showed.** 0.1.0 served the folders, and crashed at the first post.

**Cause.** `owner` still said format 1, and a settled store has no log entry to refuse.

**Fix.** A node, or a restore, marks the folder `lattice data 2` before anything runs on it. Format 1 still opens. An earlier release's `restore` sets the file aside, so that way back remains.

**Test.** `OwnerFileTest.anEarlierReleasesFolderOpensAndIsMarkedSoThatItRefuses`.

**Cost.** The folder's format is 2.
