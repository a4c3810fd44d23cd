# 86.2: Files from before an upgrade were not found after it

**Found by** the tester of backups, a model.

**How it showed.** After an upgrade from 0.3.0, a deleted file was 404, and so were a new successor's files.

**Cause.** Only entries of format 4 note a file as due, and a missing row was taken for a missing file.

**Fix.** The stocktaking of [80.4](80.4-files-given-up.md) writes those rows. Until it has passed a conversation, a download looks through that history itself, and a host tells members that the file may come. A successor always has its origin's leader search.

**Test.** `ForgottenFilesTest.whoeverAsksNeedNotWaitForThat`, and the system test `files_from_before_an_upgrade_never_arrive`.

**Cost.** Meanwhile, asking for an unknown digest reads the conversation's history, in the background.
