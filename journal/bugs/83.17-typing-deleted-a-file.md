# 83.17: A code fence, a correction or an undo deleted a saved file

**Found by** the tester of the web app's tabs.

| How it showed | Cause | Fix |
|---|---|---|
| Three backticks and Enter after a picture deleted it. | The rule read the line's text, which leaves files out, and deleted the whole line. | Files and anchors count as characters there. So they do in a Markdown link's address, in Delete between the segments of a long line, and in parting dictated lines. |
| A file that arrived beside selected words was typed over with them. | It was inserted as if typed, and the selection's end moved past it. | It is written into the message, and shown as others' edits are. Only a caret that stands in its place moves. |
| Undo in one message deleted a file from another, or took typing and a file together. | The same: its arrival counted as the person's latest edit. | Its step of undo stands where the file was attached (`UndoHistory.recordLate`). |

**Tests.** `late-files.test.ts`, and "Markdown's marks" in `files.test.ts`.

**Cost.** Backticks after a picture stay text. A file whose place is strictly inside the selection is selected when it arrives, as others' text is.
