# 86.3: A restored host paid for its own files from a peer's quota

**Found by** the tester of backups, a model.

**How it showed.** With a small `peer_mib`, some of the host's own files did not come back, and the peer's next file was refused.

**Cause.** The domain that supplied the bytes paid, whoever had named the file.

**Fix.** At the host, a file that one of its accounts named counts against that account. At a member the host still pays: the history that names an author may be unchecked, so a host could otherwise use up a user's quota.

**Test.** `FileLimitsTest.filesThatComeBackAfterARestoreCountAgainstTheirAuthor`, and the system test `restored_host_pays_for_its_own_files_from_a_peers_quota`.

**Cost.** None.
