# 84: The test of a killed restore raced with its end

**Found by** a whole run of the system tests: the restore ended before it was killed.

**Cause.** The test signals once the backup has been moved in. Since the search of old data was put before that, only the closing words follow, which take milliseconds.

**Fix.** The command's output is a full pipe, so it cannot end before the signal. The moment of the signal and all checks are as they were.

**Test.** `killed_restore_gives_access_back.py`.

**Cost.** None.
