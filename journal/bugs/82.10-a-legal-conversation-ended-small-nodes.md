# 82.10: One legal conversation ended nodes with little memory

**Found by** the stress tester. With the documented least memory, 1.25 GiB, a host's nodes ran out of heap at about 90 MB of long links in one conversation.
A small follower of a larger host ended too, and again after each restart.

**Cause.** The limit of 192 MiB is the same for every heap. While a document is stored, a node holds it about five times: as a tree, packed, as runs, and twice as one value.

**Fix.** A document has a *bulk*, which follows from its history alone.
- A host lets it grow to an eighth of its smallest node's heap. Nodes report their heaps, and the leader writes the limit into each `Order`, so that nodes of different sizes decide alike. That needs format 5.
- A follower checks a history only until it would pass a seventh of its heap. It keeps all of it, and answers a read with 503 and the cause. The inbox lists it as far as it fits.
- A stored document that weighs three quarters of the heap is not loaded for a read or a new edit, and one past the limit is not stored again.

That was not enough. A node that came back with less memory still ended beside a full conversation. So a leader now orders nothing that its smallest node could not show, and a stored document is measured before it is parsed.

**Options that lost.** The protocol's own measure counts 16 bytes a character, so scaling it would refuse plain text that fits. The weight in memory differs between nodes.
Making 192 MiB fit would need streamed saves, loads and snapshots.

**Tests.** `SmallHeapsTest`, and `nodes_shrink_under_a_full_conversation` among the system tests.

**Cost.** With 1.25 GiB a conversation holds 60 MiB, which is still all the plain text that the protocol allows. One small node lowers the whole domain's limit. From 4 GiB on, nothing changes.
A leader that has never heard the small node does not know its limit. Edits to a conversation that was already larger wait until that node has more memory, or is removed. A node that shrinks with such edits still in its log must load the document to apply them.
