# 94.4: A conversation within a small host's limit froze

**Found by** the load tester. After four million characters that each had a short attribute, deleting, removing a participant and opening all got "memory for open conversations is full".

**Cause.** Growth is limited by bulk, and use by weight. A style takes 56 bytes in a tree that bulk leaves out, so the weight passed twice the pool.

**Fix.** A document packs its messages whenever it has gained a sixteenth of the heap, and reading a formatted message leaves it packed. An edit unpacks one message whole, so each message must fit the limit at 56 bytes a formatted character.
The pools of open conversations and of calls have room for the heaviest document that the node loads, beside others' shares.

**Tests.** `LittleMemoryTest`, and `conversation_within_its_limit_freezes_on_a_small_node.py`.

**Cost.** With 1.25 GiB, one message takes about a million formatted characters; from 4 GiB on there is no such limit. A packed message with attributes is unpacked for each read. Each entry sums its document's weight.
Until `finish-upgrade` a host does not refuse such a message.
