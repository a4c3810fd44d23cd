# U38: Nine small faults that had been accepted

**Found by** reading the project's own records. Each that is open has a test that is expected to fail.

## Fixed

**A reset overtook `Goodbye`.** A socket was closed straight after its close frame, so unread input reset it. It now ends only its output, and reads on until the client closes, or for 5 s. So long it also keeps its place.
The test is `WebSocketTest.aClientThatIsStillSendingIsNotReset`.

## No fault

**A private reply has no banner while an invitation to its parent is held.** In its place the page says that not everyone here is in the parent, and that only the people here can see it. Both are true, and the host may yet refuse. `invitations.test.ts` now asserts the notice.

## Tried, and not kept

| Fault | Attempt | What it showed | Test |
|---|---|---|---|
| Two held writes swap, as when the first is over 4 KiB. | A writer's first delta waited for its author's earlier writers. | The order held, but 200 held posts took 20 s over a link of 50 ms, where they arrive together. A second device's typing would wait too, and the stored outbox has no order. A full fix needs a write to name the one that it follows. | `OpenFaultsTest` |
| Only the first of two who delete the same words can undo. | Either's undo restored them. | If both undo they stand twice, and the seeded test of crossing edits doubled a letter. | `unit/open-bugs.test.ts` |
| Another device does not list a refused invitation. | Every refused delta was kept and listed. | It is listed, but an item has only text, so it does not say what was undone. By reading, each mistyped address would also hold all of an account's devices at "Not all saved". | `OpenFaultsTest` |

## No fix is possible

| Fault | Why | Test |
|---|---|---|
| Of two titles that cross, the last stands whole. | A title is an attribute, and every server of every release must get the same one from signed history. Both typists are shown both. | `OpenFaultsTest` |
| An emptied message is deleted under an unheard cursor. | The cursor and the deletion cross, however long the page waits. Only never deleting would help, and [that lost](60.5-emptied-message.md). | `browser/open-bugs.test.ts` |
| A hook without a key posts twice after a 503. | A repeat is the same bytes as a second alert, and dropping that would be a loss. | `ProgramsTest` |
| A push comes twice. | A leader can die between the push service's answer and logging it. Logging first would lose the push. | `PushTest` |
