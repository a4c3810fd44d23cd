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

## What was left

**Inboxes and searches missed what did not fit, and did not say so.** `Listing` swallowed the lack of room, so that the rest of an inbox would show. A page that meets such a conversation of its account is now `partial`, the app says why, and `status` names the conversation.
Searching it in pieces lost: text follows only from the whole document. A node knows of one only once it has tried to read it.

**Before `finish-upgrade`, a small host let a conversation grow until it could not read it.** A 0.4.0 node would ignore the limit in an `Order`. Meanwhile the leader (`Headroom`) counts the most that its deltas can add, and logs a refusal, which 0.4.0 applies too.
It refuses only a writer's next delta, since a later one's refusal would replace an earlier one's. Letting such edits wait lost: the writer could not delete either. A leader that still runs 0.4.0 has no limit.

**Tests.** `SmallHeapsTest`, in both formats.
