# 114.4: The upgrade locked a conversation that 0.4.0 served on a small node

**Found by** the upgrade tester.

**How it showed.** 40 passages of 1,000 characters, each under a link of 2 KB, on a node of 1.25 GiB. After the upgrade a read, an export, a deletion and a removal all got 503.

**Cause.** The bulk of [82.10](82.10-a-legal-conversation-ended-small-nodes.md) counts an attribute for each character. So 280 KB counted as 80 MB.

**Fix, in part.** Where the bulk is past a node's limit, the node measures the encoded runs before it refuses (`Conversation.fitsIn`). That decides reading, storing and taking edits, so a host shows such a conversation, and deleting and changing participants work.
A message is measured again after each edit, since deleting every other character turns one run into thousands. Nothing is measured if the packed document is itself past the limit, or a message too long to unpack.

**Tests.** `SmallHeapsTest`, seen to fail in both formats, `LittleMemoryTest`, and `upgrade_locks_a_conversation_that_a_small_node_served.py`.

**Cost.** None within the limit. Past it, a load measures the document on the loop, and an edit its message.

## What remains

Growth still goes by the bulk. So the host refuses posts there with `too_large`, and a small follower that has to check such growth answers 503. `long_links_fill_a_conversation_that_a_small_node_served.py` shows both.

We weighed two ways to let it grow, and built neither:

- **Grow by the measure.** It bounds nothing in advance. `LittleMemoryTest` has a small delta that turns 4 KB of runs into 2 MB. A format on each character would copy the long link in memory too, before any check could see it.
- **Count the edited messages by bulk, and measure the others.** That is a true bound. But a history that alternates between two long messages has one measured for each entry, on the loop, which no effort counts. And the log's decision would rest on the measure, which here also depends on how a node has packed the document.
