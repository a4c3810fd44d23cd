# One large conversation broke every restore and rebuild

**Found by.** The storage tester, a model that did not write the code.

**How it showed.** With 168 MB of links in one conversation, even a peer's, `backup` succeeded, but `restore` and every rebuild called a block damaged.

**Cause.** A document is one row, a row is one block, and the loader refused blocks of over 256 MiB. It also held four copies of a block.

**Fix.** The limit is gone. A block states its length twice, which shows a damaged length early. The loader holds two copies, as the node that wrote the row did, and the donor holds one.
The bytes of a dump are unchanged, so earlier backups load. `lattice restore` may use 60% of the machine's memory.

**Test.** `LargeRowTest`. Its row of 257 MiB fails on 0.2.0.

**What went wrong on the way.** On a busy machine the follower's backup then took over 300 s. Each block began with a new seek, which we took to read the huge row again. A view now keeps its iterator, and the next run passed.

**Cost.** A backup or a rebuild keeps the donor's tables of that moment on disk until it ends.
