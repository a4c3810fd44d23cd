# 6.1: A bad entry made a follower drop versions that it had shown

**Found in** the project's own records. It takes a dishonest host, which the unchanged programs cannot play, so it was shown only in the simulation.

**Cause.** A flush joins segments into a block, and keeps only the last signatures. A node that checked that block from its start dropped all of it. A cut also left a prefix without signatures, which the next check dropped in turn.

**Fix.** A block of unverified segments is stored joined only if its signatures verify. A stored block that fails its replay is cut at the bad entry. What a cut keeps counts as checked.

**Test.** `ShownVersionsTest`, for every forgery. Seven of the eleven fail without the fix. Its first drafts passed without it, because the scripted host sent the good versions again.

**Not chosen.** Verifying everything on arrival, which puts each unwatched segment on the leader's loop. Logging each shown version, which adds a command to every keystroke.

**Cost.** Each node decodes and verifies each joined block of unverified history as it flushes: the head and one signature for each foreign writer. That was not measured.
The kept prefix of a block that was signed but wrong has no signature, so that follower's export fails `verify`.
