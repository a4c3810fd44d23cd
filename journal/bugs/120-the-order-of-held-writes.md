# 120, 121, 123: Held writes lost their order after a new leader, and in stopped copies

**Found by** the testers of the clients' record (120), of what happens between domains (121) and of the core (123), all models.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 120.1, 120.2, 121.3, the rest of 117.2 | After a new leader at the author's domain, a removed person was sent later text, or stayed in because the removal passed the invitation. | Only first deltas had a stored place, and a new leader guessed the others'. | Every held delta has a place, from its log entry, which format 5 stores. The guess stays only for deltas from before it. |
| 120.9, 121.8 | The wrong heir, and a removed person in a successor. | Held changes of people were played writer by writer. | They are played by place. |
| 123.1 | Inviting 2,000 people beside 40,000 held keys froze a node for 19 s. The fix of 112.5 caused it. | Each guest cost a walk through the outbox. | The outbox keeps its changes of people apart. |
| 121.1 | Two editors waited for each other for good. | A late repeat of a saved first delta took a place in line, and nothing answered it. | It leaves the line when the log does not hold it. |
| 121.6 | A first key passed a held removal as a connection began. | A forgotten writer stayed among those to be woken, with no place. | One method forgets a writer everywhere. |
| 120.7, 121.2 | In a stopped copy, text passed a removal and a departure passed posts. | Such a copy hears no answers, so one try counted as a turn. | The host gives a receipt when asked, and a departure names the last in line. |
| 121.4 | A stopped copy never sent an editor's 17th delta. | Only an answer moved the window on. | A stopped copy has no window. |
| 120.6 | A successor took someone whose held removal was saved during the call. | The removal had left the outbox, and the document that was read lacked it. | A read waits for the last change of people that left the outbox. |
| 123.3 | A change of role after one's held invitation brought back someone who was removed meanwhile. | It was marked as a change only if the copy listed that person. | The held role counts too. |
| 123.4 | At the limit on invitations, a held promotion could not be undone. | It was compared with the listed role alone. | The same. |
| 120.8, 124.8 | A repeated push was dropped during a departure that the host then refused. | "Is leaving" counted as a final no. | The sender asks again, for as long as it repeats any push. |

**Tests.** The testers' scripts, which they saw fail and which pass now. `HeldOrderTest` has the first row under a new leader and a restart; its case for earlier typing was an expected failure before. Without receipts, 120.7's script still failed with the other fixes.

**Cost.** A held delta that reaches the store has a second, small row. A stopped copy repeats whole runs about every 10 s, at the pace of a backlog, until it has receipts for them. What waits in a stopped copy now waits while its host is away.

## 126: What those fixes broke

A tester, also a model, had 30 minutes on them. The first four were new.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 126.1 | In a forked copy, a removal was never sent. | It waited for a key that the host could not save, having lost the one before. | A wait ends if a receipt shows such a gap. |
| 126.2 | Departures from stopped copies hung. | One key gives one writer in several conversations, and only the last got a receipt. | Runs are told apart by conversation too. |
| 126.4 | Text passed a removal that 0.4.0 had held. | I had deleted the guess for deltas with no stored place as well. | It is back for those. |
| 126.3 | An invitation is refused as `removed`, if the author's held invitation of that person in another role was refused. | The fix of 123.3. | Open, with its script as a known issue. The follower cannot know which of the two stories it is in, and letting a removed person back is worse. |
| 126.5 | After the host's restore, a stopped copy's text passed a removal. | What had passed was sent again in no order. | After receipts, a new connection lines the conversation up anew. |

The tester saw each script fail.

The next tester broke my first fix of 126.1, which gave a writer up after 10 s without progress. A host with a stalled disk then swapped posts (127.1), and the given-up writers did not line up anew when a fork was mended (127.2). A run behind a gap was also repeated whole for good (127.3). The timer is deleted: only a gap ends a wait, it counts as a receipt on a new connection, and such a run repeats 16 deltas. No tester has tried that.

## What remains

- With a host that has not finished its upgrade, a stopped copy still takes one try for a turn.
- 121.5 widens 109.8: writes that were held before `finish-upgrade` have no stored place after it either. Nodes that restarted at different times no longer agree on that order, so it cannot be stored later.
- 121.7: after a follower's restore, the repeat of a write that the host answered long ago frees the post that names it, ahead of earlier ones. No code was tried. The host cannot tell such an answer from one in turn, so the follower would have to store which writes it held while in doubt. Its script is a known issue.
