# 10.2: The upgrade changed edits that 0.2.0 had just misplaced

**Found by.** The tester of the core's fixes, a model that did not write the code.

**How it showed.** Under 0.2.0, three nodes and a follower agreed on a history with [misplaced edits](1.1-a-million-writers.md). The nodes got SIGTERM 8 s after the last edit.
After the upgrade two of them had other hashes at saved versions, and led. The same folders, started by 0.2.0, kept their history, and so did an upgrade after 30 s without edits.
In another run the follower then stopped the conversation as forked.

**Cause.** A conversation reaches the store about 10 s after it changes, and SIGTERM does not write it. The new release decided those entries again, and rebased rightly.

**Fix.** Entries of format 2 are rebased with 0.2.0's faulty list, and so is the history that a host loads from a row of format 2, since that warms the list.
The first entry of a later format drops every list. The upgrade now gives what a restart of 0.2.0 gives.

**What no fix can reach.** 0.2.0's answer depended on what it had cached, and its own restart could change that. Where it would, the data folder does not hold the earlier answer.

**Wrong guess.** The first answer was a step in the changelog, to wait 30 s. The faulty list seemed too large to keep, and it is two lines of arithmetic.

**Tests.** `EarlierReleasesTest.editsThatTheSecondReleaseLoggedKeepTheirVersions`, whose hash comes from 0.2.0's own jars, and `editsAfterTheSecondReleasesAreRebasedRightly`.

**Cost.** Two tests of a flag for each keystroke.
