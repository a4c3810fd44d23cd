# 83.10: Files that were cut and pasted, or added offline, were dropped under "Saved"

**Found by** the testers of the screens.

| How it showed | Cause | Fix |
|---|---|---|
| An address and two files came back as the address alone. In a code block, files vanished too. | Both cases read only the clipboard's plain text. | What was copied with files or anchors is read from its HTML. |
| After a reload, a cut picture was "of another conversation". | Only files drawn in this visit were known. | A copied file names its conversation. |
| A refused paste deleted the selected words. | The selection went before anyone asked what was left. | If only blanks are left, nothing changes. |
| A picture pasted offline went with the tab. | Only uploads under way made the tab ask. | Failed ones do too, and [the status counts them](83.18-saved-without-its-file.md). |

**Wrong guess.** That Ctrl+Shift+V could keep files. Chromium gives the page only the plain text then.

**Tests.** The last two of `files.test.ts`, and "every tab tells" in `late-files.test.ts`.

**Cost.** HTML that is copied with a file has its conversation's id. A file is not stored on the device: it is lost if the person closes the tab in spite of the question.
