# 123.7 and 123.8: One hung read stops a node's searches, or its inboxes (open)

**Found by** the core tester, a model.

**How they show.** One search meets a place in the index that hangs, or one inbox a place in a large store. Other people's searches, or inboxes, then get no answer at that node. It stays ready, and `status` finds no problem. Nothing is lost.

**Cause.** These reads run on the node's `search` and `listing` threads, of which a small node has one each, and have no deadline. Only a read that hangs on a loop makes a node step aside.

**No fix was built.** We read the code, and weighed three:

- **Let the loop repeat the read,** as for [123.2](123.2-one-hung-read-stopped-all-files.md). These jobs are not single reads. A scan has state, so it must not run twice at once, and on a busy node slow searches would move to the loop, ahead of keystrokes.
- **Start another thread.** Each repeat of the call takes one more for good.
- **A deadline on every read of the store and the index, on any thread,** after which the node steps aside. That is the fix that covers all. The node's way out of a failed store is to close it, which a hung reader would prevent, so it needs a new way out. We did not add one with no time left to test it.

**Tests.** `one_hung_read_of_the_index_stops_a_nodes_searches.py` and `one_hung_read_stops_a_nodes_inboxes.py` are known issues.
