# 39.4: A clock that was ahead at the backup hid a removal from a second restore

**Found by** the tester of [36.6's fix](bug-36.6-refused-for-an-unknown-account.md), a model that did not write the code.

**How it showed.** The backup's last edit was dated ahead. A removal after one restore was undone by the next.

**Cause.** [36.5's fix](bug-36.5-removal-older-than-the-backup.md) counted only what was dated after that edit.

**Fix.** What is dated after the later epoch began counts too.

**Test.** `RoleSearchTest.aRemovalOfALaterEpochCountsThoughTheBackupsClockWasAhead`.

**Cost.** A clock that is still ahead at that restore, and is put back afterwards, can hide a removal in the same way.
