# One answer to "is this copy current?"

**The problem.** Ten classes in six packages answered it, each added for one bug. Sockets and HTTP calls had their own copies of the rules, and these drifted:
[58.4](bugs/58.4-let-in-after-a-held-departure.md) was a fix that only sockets got, and a stranger's delta, unlike a stranger's read, did not wait for the host's other copies.
Two questions to the leader had their own tickets and retries. Waits looked again every 5, 10, 20 or 200 ms.

**The design.** `current.Copies` is the one way in. It has three sources: the leader's word on each host (`HostStates`), its word on each copy (`Targets`), and the host's own (`HostQuestion`).
A `HostQuestion` alone says when something may be denied, for reads, writes, opens and deltas, and for hosted copies too. `Waits` wakes a waiter when the copy grows or stops, when its host's state changes, or when its question is answered.
Both questions go through the typed call between nodes. `lead.CopyQuestions` turns them into the notes that 0.3.0 knows.

| | Before | After |
|---|---|---|
| Events for a read that waits 4 s for a silent host, in the simulation | 418 | 12 |
| Lines of code in the changed files, without comments and imports | 651 | 632 |

The second figure is a disappointment. The first version was 26 lines longer than what it replaced: the rules are many, and each has a test that a real bug earned. Only the plumbing was doubled, and the translation for 0.3.0 takes back a good part of that.
It came out shorter once the short cuts (a held departure, a host that is not trusted) moved into the question, and a read's two waits became one.

**Considered, and not built.**
- One question instead of two. The leader can say that a copy is behind while the host is silent, and does so for 2,048 copies in one note. An inquiry costs the host a want for each.
- Waking all of a conversation's waiters on any answer. It is simpler, but each of n waiters has its own answer, which makes n² looks. Only a read's shared question wakes them all.
- A leader that pushes targets. A leader of 0.3.0 does not, so the asking would have to stay beside it.

**What still goes by a timer.**
- While a host's copies are behind, a node asks the leader twice a second about those that are open on it.
- A waiting `Open` looks every 2 s, since no event says that a host is no longer trusted or that a recovery is over. It looked every 200 ms.
- A read that waits for the host's word learns at its deadline, up to 3 s, that the leader has meanwhile found the copy behind, unless history or news of the host comes first.

**Not merged.** `follow.Inquiries` and `host.Memberships` are the leader's and the host's end of the question, and live for a term or a packet. `program.Freshness` and `Absence` keep what belongs to one call: the versions that it saw, and its second attempt.

**Test.** `WaitingCallsTest`, `CopyQuestionsTest`, and `upgrade_asks_the_leader_across_releases.py` with real nodes of both releases. The earlier tests of these rules pass with their assertions unchanged.
