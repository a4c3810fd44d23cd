# 12.2: A stopped copy answered 404 to someone invited since

**Found by** the tester of the fixes to reads, a model, after a restored host had lost a version that a follower held.

**Cause.** `Absence` took a stopped copy's list of people as final for anyone who was not on it. A plain 503 would have told a stranger that the name exists (2.10).

**Fix.** The follower asks the host whether the caller takes part, and the host now also answers "no", once it has made sure that it still leads and is not recovering.
"Yes" gives 503 with the reason of the stop. "No" is handled as the answer about a name that does not exist, and so is silence.
The length of a history that disagrees with the copy no longer settles who takes part.

**What failed first.** Leaving a newcomer's `Open` to wait brought 9.6 back, and `AbsenceTest` caught it. A socket has no "unavailable", so it is told `STOPPED`, with the reason, and then `NOT_FOUND`: "not on your server".

**Test.** `StoppedCopyTest`, and `7bc1dc8d:finds/record/stopped_copy_denies_a_new_participant.py`.

**Cost.** One optional field in the federation's packets. An outsider's call to a stopped copy takes a round trip. A host of 0.2.0 does not answer, so that call gets 503 until the host is upgraded.
