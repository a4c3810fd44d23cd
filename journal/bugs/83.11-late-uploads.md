# 83.11: A late upload revived a deleted message, stood in the wrong order, or garbled a composition

**Found by** the testers of the screens, and of the web app's tabs.

| How it showed | Cause | Fix |
|---|---|---|
| A deleted message came back. | Any insert revives one. | Deleting a message cancels its uploads. If someone else deleted it, the page offers to add the file as a message of its own. |
| 1, 2, 3 stood as 3, 2, 1, and a, b, c as b, c, a. | Each went directly after the same item, or to the end if its message had no editor. | There is one way in, with an editor or without. A file passes those that were attached before it and arrived since. |
| An arrival doubled a composition. | It redrew the line. | It is [shown as others' edits are](83.17-typing-deleted-a-file.md), after the composition. |
| `한글` after a picture gave `ㅎ한글`. | Chromium drops a composition after a block that holds only a block. | The picture's button is no block. Making it a flex box did not help. |

**Tests.** `late-files.test.ts`. **Cost.** None.
