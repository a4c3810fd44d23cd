# Bug 2.13: `lattice up` undid `trust remove`

Found by the operator's tester. After a restart of the demo, a removed root was trusted again.

**Cause.** `FederationFolders` trusted every root at each start, as `trust add` does, which drops the record of the removal.

**Fix.** It leaves out the roots that the folder lists as removed. The removal of a relay's root leaves no record, so the demo still trusts its own relay again.

**Test.** `FederationFoldersTest`. **Cost.** None.
