# 10.2: The upgrade changes edits that 0.2.0 has just misplaced (open)

**Found by.** The tester of the core's fixes, a model that did not write the code.

**How it showed.** Under 0.2.0, three nodes and a follower agreed on a history with [misplaced edits](bug-1.1-a-million-writers.md). The nodes got SIGTERM 8 s after the last edit.
After the upgrade two of them had other hashes at saved versions, and led. The same folders, started by 0.2.0, kept their history, and so did an upgrade after 30 s without edits.
In another run the follower then stopped the conversation as forked.

**Cause.** A conversation reaches the store about 10 s after it changes, and SIGTERM does not write it. The new release decides those entries again, and rebases rightly.

**Why it is open.** No fix was tried. One would need 0.2.0's faulty list for entries of format 2, and would still differ wherever that list was warm before the stop and is cold after it.
The manual tells operators to wait.

`EarlierReleasesTest.editsThatTheSecondReleaseLoggedKeepTheirVersions` is expected to fail. Its hash comes from 0.2.0's own jars.
Repeating the old list for old entries would match only as far as a restart of 0.2.0 did, since the result depended on what was cached. It has not been tried.
