# 26.1: A read just after a socket's resume is stale, but says `live`

**Found by** the tester of the fixes to reads, an independent model, on real processes 300 ms apart.

**How it showed.** Six of six reads said `live` at version 1, more than 0.6 s after the host had saved version 3. Without the resume, none did.

**Cause.** `View.isWatched` counts a resumed viewer at once, though a resume does not ask the host. So `Glances` does not ask either, and for one round trip the node calls the copy `live` without what the host has gathered.
It is a relative of [6.3](6.3-unwatched-copies.md). The inbox and snapshots use the same test.

**Fix.** A viewer who resumed counts as watching only after 5 s, which is longer than a host holds changes back. Until then a read asks. Thousands resume in a failover, so the resume itself does not.

**Test.** `CopyStateTest.aSocketsResumeDoesNotPassForTheHostsWord`.

**Cost.** In those 5 s, a first read or snapshot takes a round trip to the host.
