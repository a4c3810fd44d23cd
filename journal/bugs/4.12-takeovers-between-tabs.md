# 4.12: A closed tab's typing was hidden, garbled, doubled or not taken

**Found by** the outages tester, in four ways.

**Cause.** A tab that did not show the conversation kept what it had adopted. A takeover went ahead on a document that was behind the deltas, or lacked the writer's saved ones; the first ended in a reload that could not finish offline. A leap made for one writer was applied for another.

**Fix.** A tab hands typing to the one that shows its conversation, by storing it under a name that the other adopts. A takeover waits, with the notice and the document editable, until `EarlierWriters` knows that the document holds all that came before; if only a snapshot can tell, it asks for one and keeps its document. It now also works in a tab whose own typing is saved. A leap for another writer is answered with a new `Open`.

**Left.** A tab that still shows the conversation keeps its own unsaved typing, so a second tab sees that only once it is saved. `open-bugs.test.ts` shows it.

**A fix for that was undone.** A tab sent the others copies of deltas that had waited a second, and whichever edited next took the writer. That moved carets (25.1) and could lose typing (25.2), which is worse than seeing it late.
Two tabs must never both carry on one writer, and messages between tabs do not ensure that. A lock would. Moving the typing to the tab with the focus was rejected too: a glance at another tab would cost the first its caret and its undo.

**Why it stays so.** Release 0.2.0 promised that a closed tab's typing is sent and shown in place, and that other devices see typing once it is saved. It promised nothing about an open tab's typing in a second one.
Only a writer's own positions count its unsaved text. A second tab that showed it without the writer could not type in or after it: those keys would be saved elsewhere than they were shown.
A lock would keep one tab to a writer, but then each key in the other tab must wait for the lock and for the store, which may be stalled or held by a frozen tab. Until then that key is stored nowhere, and the tab that gives the writer up loses its caret and its undo. Seeing text late is safer, and the status already says in every tab that it is unsaved.

**Tests.** `placement.test.ts` (four cases, and the seeded one), and "gets its held typing from the tab that adopted it" in the browser.

**Cost.** At most one more snapshot for a takeover. What browsers have stored is unchanged.
