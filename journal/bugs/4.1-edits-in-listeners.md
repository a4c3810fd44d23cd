# 4.1: An edit in a TypeScript listener was saved in the wrong place

**Found by** the clients tester. A bot that edited in `othersEdits` or `changes` had its words saved elsewhere, under "saved".

**Cause.** Listeners ran in the middle of an update. The new delta counted the update's items but named the version before, so the host shifted it twice.

**Fix.** `Announcer` holds every listener back until the change that caused it is whole, and a listener that throws interrupts nothing. Two relatives, in both libraries: an `edit` inside an `edit` was sent ahead of the outer one's ops, and now joins them; an `Edits` or `Editor` that is kept after its call now throws.

**Tests.** `placement.test.ts` (two cases, and a seeded one that checks each letter's neighbours), `EditingTest.anEditWithinAnEditKeepsItsPlace` and `anEditorThatIsKeptChangesNothing`.

**Cost.** One closure for each notification.
