# U12: A restore without old data gives ended access back

**Found by** reading the journal against the promises. It is open.

**Cause.** A disabling that is newer than the backup is recorded only in the nodes' data. If all of that is lost, the restored domain's inputs are the same as if the disabling had never happened, so no restore can tell the two apart.
Locking every account would keep the leaver out, but would also lock out everyone else, and the operator would still have to remember who had left.

The other cases are of data that exists but is not offered. `restore` names the added nodes whose folders it needs, and the guide says what to repeat after an earlier release's restore. Reading a stopped node's disk from another machine was not attempted.

**Test.** `restore_without_old_data_gives_access_back.py`, which is expected to fail.
