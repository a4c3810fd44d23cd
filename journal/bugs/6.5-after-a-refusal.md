# 6.5: No keys after a refusal, a letter that came back, and typing after a crash

**Found in** the project's own records. The caret is shown in a browser, and the rest against a fake node or the simulation; none was shown on the real system first.

| Part | Cause | Fix |
|---|---|---|
| No keys after a refusal | A snapshot had to come first. | `LocalDocument.withoutUnsaved` makes the new document at once. |
| The same, if it overtook saved edits | No new writer can count their text until they have come back. | `EarlyRefusals` puts the refusal behind that update. Keys typed meanwhile join the refused text, as those of the round trip before do. |
| The caret went to the end | The new document has new items. | The caret is carried over by its count of saved items. |
| A deleted letter came back | Deltas' positions compare only within one base. | The text is read from the document if that shows it. Otherwise each stored delta says how others' inserts had moved it. |
| After a crash, typing waited in a notice | The last stored delta might not be the last that was sent. | A delta that follows an unsaved one is stored before it is sent. A writer whose stored deltas are all saved is not carried on. |

**What went wrong on the way.** Storing first had twice been rejected for its cost, and a timer marked a writer complete after a second. Taking the last rule out, to see its test fail, lost a word under "saved": an update with the same number passed for the new delta.
A store that fails could always have done that. So a carried-on writer's new deltas now count as saved only when the server, which compares their bytes, says so.

**The server's copy**, which another device shows, could still regain a letter, since the deltas alone cannot tell which was meant. A listing now reads the history between their bases, a block in each step, and moves the typed text past others' inserts (`UnsavedWriter`).
The writer's last saved deltas may have been ordered after those bases, though it counted them, so `OthersInserts` takes them back past the others. A base counts only with its hash, so someone who was removed cannot probe later versions. No log entry does anything new.

Where the positions cannot be known, no letter is dropped, as before: if a base is not in this history, if some of the writer's deltas never arrived, or past about 30,000 inserts by others while a saved delta was on its way.

**After a discard**, later deltas still count the discarded items, and others' inserts do not. Until 0.4.0 a discard left only a mark that said "positions unknown". Now each delta leaves its *outline*: its base, and where it inserted how many items, without the text.
A listing takes the outlines first, as items of the writer's whose text is unknown. Guessing the place was no option: it can drop a letter that was never deleted, which is worse.
The outlines lie under the mark's key, where 0.3.0 reads nothing, so they need no new format. 0.3.0 writes an empty mark and this release a non-empty one, so after any discard without outlines the writer's positions stay unknown.
They cost a row of about 130 bytes for each discarded delta, for ever, beside the link that each has already. Past about 30,000 discarded keystrokes of one writer, a listing gives up following them.

**What has no fix.** If a restore has lost the versions between two bases, the server never learns what others inserted there. Bob types `wordz` at 1, and deletes at 5 on a later version. Had Alice changed only the title, he deleted the `z`. Had she put two letters in front, he deleted the `r`.
The server holds the same two deltas in both cases, but for a hash. So it keeps both letters. The device that typed them has the right text, and shows that. A test in `RefusedAcrossBasesTest` is expected to fail on this.

**Tests.** `client.test.ts`: "takes keys" (two) and "refused text lacks a letter". `placement.test.ts`: "after a crash", "are all saved", "a failed store", "stored typing reads as it stood", and the seeded cases, which compare the stored text with the document's.
`refusals.test.ts`: "leaves the caret". `RefusedAcrossBasesTest`, and `tests/system/clients/refused_text_regains_a_deleted_letter.mjs`.

**Cost.** In the browser, a key that is typed before the last one is saved waits for one synced write before it is sent, or 2 s if the disk hangs. The screen does not wait. On four busy cores, key to socket took a median of 11 ms (p95 41, 60 keys), against 5 ms (p95 7, 40 keys) for keys that did not wait. If saved edits never come back, a refusal is told 10 s late.
Stored deltas have a new optional field. Each refusal copies the document. A listing of text with several bases loads its conversation's document, and reads the history between them.
