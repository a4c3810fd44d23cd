# 82.1: One cut link between two leaders stopped federation

**Found by** the tester of records. With only the link between two shards' leaders cut, a peer's edit was still held after 90 s.

**Cause.** Both kept their majorities through the third node. A hosted shard reaches peers only through its homes' leaders, and nothing looked at that link.

**Fix.** Each node reports the shards whose leader it does not hear, or is not heard by (`members.Reach`). A leader hands over to a seat that reaches more of those that it deals with.
A hosted shard's goes after 3 s, a home's after 7 s and the root's after 11 s, so one of a pair moves, and a home does if no hosted seat can help. Each hand-over leaves fewer parted pairs.

**Test.** `PartialCutsTest` cuts every pair, one way and both.

**Cost.** The link counts as lost after 3 s, so peers wait about 6 s and a handshake. Reports grow by a few bytes.
