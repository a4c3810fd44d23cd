# 140.2: A file that was attached offline was lost with its tab

**Found by** a tester of the web app, a model. After a reload the page said "Saved", without the picture. With the tab left open, the file waited for a click.

**Cause.** An upload lived only in memory, and nothing tried it again.

**Fix.** Each file goes to IndexedDB when it is attached (`KeptFile`), and leaves once the edit that names it is there. Its tab holds a Web Lock for it, and any tab of the account takes over one whose lock is free.
That tab opens the conversation, shown or not, waits for the typing that the same tab left, and inserts the file. A failure that may pass is tried again when the socket or the network comes back, and otherwise after a minute, then ever less often.

| Option | Verdict |
|---|---|
| Insert the item at once, under a digest computed in the page | Exact, and needs no place to be found. But others would see a file that nobody can open, for as long as its device is away. |
| A new table in the account's database | A page of 0.5.0 cannot open a later schema, so a rollback would strand all unsaved typing. Files have their own database. |
| Store the place as a position | Later typing moves it, also one's own. It is now the last 24 letters before the place, sought from the old position on, since items never vanish. |

On a busy machine the test showed two files swapped. I first blamed two tabs that shared them out, which could happen and now cannot. The cause was that the second file looked for the first by its item, in a snapshot that had been loaded since. It now goes by digest and name.

The key of a message of its own is stored before it is sent, so a reload cannot post it twice.

**Test.** `left-files.test.ts`. All five cases failed before. "A file in a reply to a refused message" in `late-files.test.ts` now waits for the try that a reconnection brings, before it presses the button.

**Cost.** Each file is written once to the device's disk. If those 24 letters are changed before another page takes over, the file goes to the end of its message. If the message already has the same bytes under the same name, that page takes them for its own, and adds no second copy.
