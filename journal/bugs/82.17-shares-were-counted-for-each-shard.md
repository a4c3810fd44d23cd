# 82.17: In a split domain, one account could shut others out

**Found by** the stress tester. One account's streams took every connection of a node. And one reader, within her share, kept another from opening a large conversation in another shard.

**Cause.** Connections were counted by each shard. Memory was lent to whichever shard asked first, and the rules for the largest thing and for who gives way saw one shard.

**Fix.** A `Tally` counts an account's connections, and its reads under way, for the node. The shards' `Pool`s count as one: they publish their totals and largest claims, and one that finds the whole too large asks the others to shed.
Each shard is still assured of its even part of one half.

**On the way.** A test then never ended. A pool admitted anyone while another account held twice as much, even where claims are never given up, as with calls. That now stops at twice the part.

**Tests.** `PoolsOfShardsTest`, `CommonsTest`, `FewFilesTest.aSplitGivesAnAccountNoMore`.

**Cost.** A shard writes shared memory when its total crosses a 1,024th of the part. Calls, which are never shed, can hold up to half a part more while one shard has filled it.
