# 152.1: Ctrl+Z saved an erased password again

**Found by** three testers of 0.6.0, which are models, each by itself. Someone deletes a password, the message is erased, and one Ctrl+Z saves the password again for everyone.

**Cause.** A deleted item keeps its letter in the page, so that undo can insert a copy. An erasure reached the page as one more deletion, and ended nothing.

**Fix.** A message counts its erasures, and `UndoHistory` keeps steps only for the present count. So the rule is in the library, and no caller can forget it. A history that is carried over a refusal keeps the count that it had.

A leap passes over the mark, and if the message was deleted before, the content shows no trace of it. The plan was a new field in `Leap`, and a guess beside older servers.
Neither is needed. A leap brings each message's editors and the time of its last change, and a server edits a message only to erase it. That works on 0.6.0 as well, and names the messages, which a mark's version would not.
Such a leap now also ends the writer, as the mark itself does.

| Option | Verdict |
|---|---|
| Clear undo at every leap | Each long absence would cost all undo. |
| Blank the items' letters | An editor may still show them, and counts its positions by them. |

**Tests.** `after-erasure.test.ts` in Chromium, live and across a leap, and `undo.test.ts`. Both browser cases saved the password before. A third checks that a leap without an erasure leaves undo alone.

**Cost.** A message that was erased once, and is changed again during a leap, loses its undo too. An undo that is made before the page has heard of the erasure is an edit under way, and is saved.

**Still open** is that last case, offline. `open-bugs.test.ts` has it. Only the host could stop it, by refusing a delta that marks erased items as `restored`. I did not try that. The refused text would then be on its author's server.
