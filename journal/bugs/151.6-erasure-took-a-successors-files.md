# 151.6, further: An erasure destroyed the files of a successor that was saved

**Found by** a tester, which is a model. A successor was answered 201, a message or the whole conversation was erased in its origin, and the successor's files got 404. Release 0.6.0 does the same.

**Cause.** A successor copies its files in the background. Only an erasure that named the successor waited for that.

**Fix.** After an erasure's mark, the leader asks every shard which files its successors have paid for and still lack (`Heirs`). Nothing is dropped while the origin has one of those, for seven days at most. The text is hidden at once, as before.

**Options that lost.**

- *Answer 201 only once the files are there.* A large successor would outlast its call.
- *Ask the successor's leader whether a file is still coming,* as `eraseFor` does. It remembers for only five seconds that one is lost, so a slow erasure could wait for a file that nobody has.

**What stays.** Before format 7 only the origin's own shard is asked, since a node on 0.6.0 would not answer. Nothing waits for a successor that is not yet saved, nor for a file that the origin itself lacked when the successor was made.

**Tests.** `ErasedFilesTest.aSuccessorGetsItsFilesBeforeTheyGo`, which failed before, and the two cases `erasure_takes_the_files_of_a_*`.

**Cost.** A new call between shards. Erasing in a conversation with files has each shard read its hosted due rows. With several shards the drop comes a second or so later, and waits while one is away.
