# 6.3: A copy that nobody watches was called `live` while it was behind

**Found by** the project's own records. It has been shown in the simulation only.

**Cause.** A host gathers what nobody watches for 2 s, and longer under load.

**Fix.** A first HTTP read asks the host: see [5.4](5.4-live-without-the-hosts-word.md). So now do a stream, a socket's first snapshot, and the inbox for each entry of its page, which is made again if a host had held something back.
A snapshot waits up to a second for the answer, and otherwise comes as `CATCHING_UP`.

**What was not done.** Sending every snapshot at once as `CATCHING_UP` would have made each open flicker in every client. One question for a whole host would be cheaper than one for each entry, but a host of 0.2.0 would not answer it.

**What is left.** A socket that resumes does not wait, since thousands do so in a failover: what was held back follows a round trip after `Resumed`.
A conversation that is not on the page is not asked about, so the inbox's order and a search can be 2 s late.

**Test.** `CopyStateTest`: `aReadOfACopyThatNobodyWatchesIncludesWhatTheHostHad`, the three of the inbox and the two of snapshots.

`InterestTest` had required that an open shows the stale copy at once. It now requires the head within the same round trip.

**Cost.** One round trip for the first open of a followed conversation on a node, and for a page of the inbox, whose entries are then watched for half a minute. So their keystrokes are sent at once, not gathered.
