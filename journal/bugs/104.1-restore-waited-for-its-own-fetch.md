# 104.1: A restore never ended while its leader got the directory only from a sibling

**Found by** the tester of the operator's tools, a model. Posts got 503, and `status` said that the directory was not fetched yet.

**Cause.** Only a node's own fetch counted.

**Fix.** A sibling that has fetched since its own start answers each question with a receipt, which names its file's keeper and number. A node that has that file counts it as fetched.
The file alone cannot count, since a sibling also passes on one from before the restore. A receipt is not passed on.

**Tests.** `restore_waits_though_a_sibling_gave_the_directory.py` failed before. `DirectoryRulesTest` checks that a recalled file has no receipt, and that a receipt does not count for an older file.

**Cost.** One small message a second from each sibling to a node that cannot reach the directory.

**Left.** While no node has fetched, `Reviews.awaitsDirectory` holds back the other standings in a batch with an unknown domain's. By reading, that costs only time.
