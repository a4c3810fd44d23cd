# 112.2, 112.4, 115.1 to 115.3, 116.1: An edit overtook its author's removal or invitation

**Found by** the testers of records, clients and overload, all models.

**How it showed.** While the host was away, Bob posted, removed Cat, and added a secret to a message. The edit was saved before the removal, and Cat was sent it. In the same way an edit overtook an invitation, and its mention called nobody. With no fault at all, a library's `invite` of two people, followed by a message, lost the second's mention.

**Cause.** The fix of [held order](U38-small-faults.md) made an author's first deltas wait in a line, and let plain edits and every later delta pass it. The guess that text merges in any order was wrong: the order decides who reads it.

**Fix.** No first delta passes the line, which since [109.7](109.7-held-writes-fell-behind.md) costs no round trip. Later deltas wait for the author's earlier changes of other people (`Lines`).

**Tests.** Three of the testers' scripts, which they saw fail, and three cases in `HeldOrderTest`.

[Group 117](117-after-the-fixes-of-order.md) has what this left or caused.

**Cost.** After someone invites, removes or changes another in a conversation of another domain, their typing leaves a round trip later. At a host of an earlier release, so does a second editor's first keystroke.
