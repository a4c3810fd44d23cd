# 6.3: A copy that nobody watches is called `live` while it is behind

**Found by** the project's own records. It has been shown in the simulation only.

**Cause.** A host gathers what nobody watches for 2 s, and longer under load.

**Partly fixed.** A first HTTP read asks the host: see [5.4](bug-5.4-live-without-the-hosts-word.md). The inbox and a socket's first snapshot do not.

**Test.** `CopyStateTest.aReadOfACopyThatNobodyWatchesIncludesWhatTheHostHad`. `anInboxEntryThatIsLiveHasWhatTheHostHad` is expected to fail.
