# 123.2: One hung read of a stored file stopped all of a shard's files

**Found by** the core tester, a model, after [113.2](113.2-one-hung-read.md)'s fix.

**How it showed.** One download met a place on the leader's disk that hung. From then on no file of that shard crossed to or from a peer, and uploads at that node got no answer. It stayed ready, and kept the lead.

**Cause.** `FileStore` reads chunks, and asks for the disk's room, on the shard's one thread for work aside. It waited for that thread without end.

**Fix.** `ReadAhead`'s deadline is now `Patience`, which `FileStore` uses too. After 10 s the loop reads for itself, and if that hangs, a sibling takes over.
Reading every chunk through `ReadAhead` was the other way. With a small store it would have put all downloads on the loop.

**Tests.** A case in `FileLimitsTest`, and `one_hung_read_of_a_file_stops_all_files.py`. Both were seen to fail.

**Cost.** A place that hangs now stops that copy of the shard, and not only its files. A domain of one node has no sibling to take over.

**What remains,** by reading. If that thread hangs in other work, or the loop's own read succeeds, the node stays, and each chunk takes up to 10 s. Its documents are then not saved. [123.7 and 123.8](123.7-hung-reads-stop-searches-and-inboxes.md) are the same mistake on other threads.
