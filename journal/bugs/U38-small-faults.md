# U38: Nine small faults that had been accepted

**Found by** reading the project's own records. Each that is open has a test that is expected to fail.

## Fixed

**A reset overtook `Goodbye`.** A socket was closed straight after its close frame, so unread input reset it. It now ends only its output, and reads on until the client closes, or for 5 s. So long it also keeps its place.
The test is `WebSocketTest.aClientThatIsStillSendingIsNotReset`.

**Two held writes swapped.** Each write is a writer of its own, and a host keeps only each writer's order. A write over 4 KiB is paced, so a later small one overtook it, and a restart read the outbox in the order of writers' ids.
Now a writer's first delta leaves only once those of its author's earlier writers in that conversation are answered (`Submitter`). From format 5 the outbox stores the log index of each. `HeldOrderTest` failed in all four cases before.

At first it cost a round trip for each write ([109.7](109.7-held-writes-fell-behind.md)): an earlier trial took 20 s for 200 held posts over a link of 50 ms. At first a new editor's first keystroke waited too, which failed `ColdCrowdTest`. Plain typing now goes at once.
A stopped copy hears no answers, so there the next write leaves after some seconds. Deltas that return to the outbox, because the host's entries for them were false, have lost their place.

## No fault

**A private reply has no banner while an invitation to its parent is held.** In its place the page says that not everyone here is in the parent, and that only the people here can see it. Both are true, and the host may yet refuse. `invitations.test.ts` now asserts the notice.

## Tried, and not kept

| Fault | Attempt | What it showed | Test |
|---|---|---|---|
| Only the first of two who delete the same words can undo. | Either's undo restored them. | If both undo they stand twice, and the seeded test of crossing edits doubled a letter. | `unit/open-bugs.test.ts` |
| Another device does not list a refused invitation. | Every refused delta was kept and listed. | It is listed, but an item has only text, so it does not say what was undone. By reading, each mistyped address would also hold all of an account's devices at "Not all saved". | `OpenFaultsTest` |

## No fix is possible

| Fault | Why | Test |
|---|---|---|
| Of two titles that cross, the last stands whole. | A title is an attribute, and every server of every release must get the same one from signed history. Both typists are shown both. | `OpenFaultsTest` |
| An emptied message is deleted under an unheard cursor. | The cursor and the deletion cross, however long the page waits. Only never deleting would help, and [that lost](60.5-emptied-message.md). | `browser/open-bugs.test.ts` |
| A hook without a key posts twice after a 503. | A repeat is the same bytes as a second alert, and dropping that would be a loss. | `ProgramsTest` |
| A push comes twice. | A leader can die between the push service's answer and logging it. Logging first would lose the push. | `PushTest` |
