# 57.1: On a thin link, a follower stopped a conversation for a key that it had hardly asked for

**Found by** the simulation, in seed 41007585 of commit b74856a. It was not tried on real processes.

**How it showed.** At 95 kbit/s, with the host's leader changing, a follower stopped its copy as "signed with a key that the host does not supply".

**Cause.** It waited a fixed 15 s and two round trips, but asked only once in two timeouts, which were 3 s each. So it gave up after three requests, before the step that fetches the segment again.

**Fix.** Its patience covers eight requests. On an ordinary link that is less than the 15 s, so nothing changes.

**Test.** That seed, in `RandomRunTest`. A change of timing elsewhere may take it off this path. A scripted host could not show the fix, since the follower measured no round trip to it.

**Cost.** On a slow link, a host that really withholds a key is reported later.
