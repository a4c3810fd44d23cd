# 151.7, 152.8: A hold missed a file on its way, or waited for one that could not come

**Found by** a tester, which is a model. A member attached 10 MB, and the conversation was erased at once. The uploader's domain dropped the only copy, and the host said `kept`.
The other way round, a holder that could never get a file kept its host from erasing for seven days. And an erasure with over 64 MiB in its spans never ended.

**Cause.** The host waited for files only when messages were erased, and then for a fixed minute. A holder waited for every file that was due. The pass that makes a history blank held all of it in memory, and gave up in silence.

**Fix.** Both sides ask `Awaited`: may that domain still give a file? It no longer may once it has denied having it, or this domain has no room.
The host's notice of a whole erasure says `awaits_files`, and the member then closes its copy and drops it later. For messages the host leaves its signature out of that member's notice, which 0.6.0 obeys too.
The leader's pass keeps only leaves, and each node replaces a span in parts of 16 MiB.

**Options that lost.** Holding back the notice would work with every release, but the member's users would go on reading what is erased. Waiting only under the host's own hold misses a third domain's.

**Tests.** `ErasedFilesTest`, `MessageErasureTest.aLongSpanIsMadeBlankInParts`, and the three system cases.

**Cost.** One field in the notice. An uploader's domain stays `pending` for as long as its file takes to cross. A member on 0.6.0 still drops a whole conversation at once, and never ends an erasure of over 64 MiB.
