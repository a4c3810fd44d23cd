# 59.6: Held text could not be seen from another device

**Found by** a tester, a model, on the real programs.

**How it showed.** With the host stopped, someone typed until the page said "Held by your server", and signed in elsewhere. That page showed none of it, and said "Saved". No call gave it either. Had the host never come back, the text would have stayed in an outbox that nobody could read.

**Cause.** Only the device that wrote a delta knew of it. The status was that of one browser's own store.

**Fix.** `GET /v1/held` reads the account's deltas from the outboxes, which every node has in memory. `TextPage` turns them into text, and is the code that did so for refused text. So a deleted letter stays deleted, and both have the same limits of time and memory.
It asks for no access to the conversation: the text is the author's own, also after leaving. Nothing is stored, and no log entry does anything new.

The page shows it in a notice and in the sidebar, and counts it in the status. A held delta marks its author's inbox as changed, so a page that is open already hears of it. With a healthy host, the save marks it in the same second anyway.

- Every keystroke is held for some 100 ms, and an outbox has no times. So the page shows an item once two answers, 0.9 s apart, have the same delta. The first answer after loading counts by itself, or the page would begin with a false "Saved".
- My first rule was "its first delta has not changed". That would have said "Saved" while a returned host worked through the backlog.
- An item that goes may have been refused. The page loads the refused texts before it drops one.
- A tab leaves out its own writers, whose text it shows in place. Another tab's held text is shown like another device's.

**Options that lost.** None was built.

| Option | Why not |
|---|---|
| Showing it in place, and typing on after it | Two devices would continue one writer, or a new writer would build on deltas that the host may refuse. |
| Sending held deltas in the client protocol | Programs need a call anyway, and both client libraries would have to render them. |
| Polling | Each of 600,000 idle pages would ask for ever. |

**Tests.** `HeldTextTest`, `RefusedAcrossBasesTest.alsoWhileItIsHeld`, `SilentHostTest`, and `held-elsewhere.test.ts` in a browser.

**Cost.** A page makes one more call when its inbox changes, at most about once a second. The call goes through the writers of all outboxes. `/v1/events` also says `changed` when a write of the account is held.
