# 87.4: A delta after a lost one was deferred for as long as its connection lasted

**Found by** the tester of records. A restore lost a writer's saved delta, and the domain then split. The writer's next delta was deferred 16 times in 60 s, and its text was not kept.

**Cause.** Such a delta is refused, unless the gap may be the server's own doing. One flag said so for the whole connection. Any deferral or lost session set it, and nothing cleared it.

**Fix.** `HandedBack` keeps each writer's lowest deferred number until that delta comes again. Only a run that begins behind one is excused.

**Tests.** Two in `RenumberedVersionsTest`: one is refused, and one must not be.

**Cost.** Two tests of an empty map for each keystroke. A connection with over 256 writers deferred at once is excused as before, until it ends.
