# 82.2: A node without the relay was given the lead again and again

**Found by** the homes tester. It stepped down and got the home back 70 times in two minutes, and edits stayed held.

**Cause.** `Succession` knew of relays and keys. The plan that spreads leaders, and a slow node's choice of successor, did not.

**Fix.** Each seat reports its relays, and whether it had to make way for a newer key. With its links, that is its `Handicap`. No plan hands a shard to a seat with a worse one than the leader's.
It is relative, so an outage of the relay blocks nothing. A shard that only hosts no longer steps down for a relay, which it does not use.

**Tests.** `PartialCutsTest.betweenANodeAndTheRelay`, `PlansEndTest`.

**Cost.** Leaders are spread less evenly while a node lacks a link. A node with an ended key is given each shard once before that is known.
