# 97.3: A restore that was tried with two backups, and given up, ended hooks

**Found by** the tester of the upgrade, a model, who tried the fix of 80.12. It also locked an account.

**Cause.** Each set of old data was judged by its own epoch. The first try's store never ran, so it has none. Nor has a log that lost its store.

**Fix.** The findings of one restore stand or fall together. Each carries the epochs of the backup and of all the old data, and a domain that is still in one of those drops it.

**Test.** `RestoredAccessTest.norDoesOneThatWasTriedWithTwoBackups`, which got 401 before.

**Cost.** None. By reading, one case is left: the backups are from before an earlier restore, and the node has no readable data from since. Nothing then tells it from a late node of that restore, so it errs towards ending access. It no longer ends hooks ([106.4](106.4-abandoned-restore-of-older-backups.md)).
