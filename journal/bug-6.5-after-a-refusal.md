# 6.5: No keys after a refusal, a letter that came back, and typing after a crash

**Found in** the project's own records. Each is shown by a test against a fake node; none was shown on the real system first.

**Cause.** A refusal was followed by a snapshot, and nothing could be edited until it came. Refused text was read from the deltas, whose positions compare only within one base. A crashed writer's last stored delta may not be the last that it sent.

**Fix.** `LocalDocument.withoutUnsaved` makes the new document at once, so items now remember their attributes beneath unsaved formats. Refused text is read from the document's items when it shows that writer.

**Still open.**
- A refusal that overtakes the same writer's saved edits still loads a snapshot, since the copy would lack them.
- Text that is refused after a reload with no takeover, and the server's copy, can still regain a letter.
- After a crash, typing waits in the notice. To carry on as that writer could reuse a number that is already sent. Storing each key before sending it would prevent that, but puts the disk on every keystroke's path.

**Tests.** `client.test.ts`: "takes keys at once after a refusal" and "refused text lacks a letter". The seeded case of `placement.test.ts` compares the copy with the host's version. Two `test.fails` show the first and the last open part.

**Cost.** One map entry for each item with an unsaved format, as before, and a copy of the document for each refusal.
