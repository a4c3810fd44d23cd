# 4.12: A closed tab's typing was hidden, garbled, doubled or not taken

**Found by** the outages tester, in four ways.

**Cause.** A tab that did not show the conversation kept what it had adopted. A takeover went ahead on a document that was behind the deltas, or lacked the writer's saved ones; the first ended in a reload that could not finish offline. A leap made for one writer was applied for another.

**Fix.** A tab hands typing to the one that shows its conversation, by storing it under a name that the other adopts. A takeover waits, with the notice and the document editable, until `EarlierWriters` knows that the document holds all that came before; if only a snapshot can tell, it asks for one and keeps its document. It now also works in a tab whose own typing is saved. A leap for another writer is answered with a new `Open`.

**A second tab** at first saw the typing of a tab that still showed the conversation only once it was saved. Now a tab sends the others copies of deltas that have waited for a second, and they show them as they would a closed tab's.
Whichever tab edits next takes the writer, and the others drop it until the next copy. If two do so at once, the server takes one delta, and the other is refused with its text kept.
Moving the typing to the tab that has the focus was rejected: a glance at another tab would have cost the first its caret and its undo.

**Tests.** `placement.test.ts` (six cases, and the two seeded ones), and "gets its held typing from the tab that adopted it" and "two tabs show each other's held typing" in the browser.

**Cost.** At most one more snapshot for a takeover. While another tab types on, a tab lacks the unsaved text until a second after the last key, and it loses its undo. What browsers have stored is unchanged.
