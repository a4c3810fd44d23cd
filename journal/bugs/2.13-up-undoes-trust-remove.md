# Bug 2.13: `lattice up` undid `trust remove`

Found by the operator's tester. After a restart of the demo, a removed root was trusted again.

**Cause.** `FederationFolders` trusted every root at each start, as `trust add` does, which drops the record of the removal.

**Fix.** It leaves out the roots that the folder lists as removed. At first the removal of a relay's root left no record, so the demo still trusted its own relay again.
It is now listed as `Removed relay: NAME`. Plain `Removed` would also refuse a host's word for a domain that has the same root.

**Test.** `FederationFoldersTest`. **Cost.** Earlier releases cannot read a `trusted.pem` with that line.
