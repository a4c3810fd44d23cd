# 83.14: The Continue dialog misstated what is copied, and hid that a successor exists

**Found by** the testers of the screens.

| How it showed | Cause | Fix |
|---|---|---|
| Another device gave no warning of held edits, and the typing tab did not say which they were. | The dialog asked only for this tab's state. | It counts what the server holds too, and shows all that text, to be copied. |
| The time of the last change was that of an edit which is left out. | An unsaved message has the device's time. | Only saved messages count. |
| Nobody in the old conversation was told of a successor, so each made their own. | The old one cannot name it, since its host may be gone. | The page reads the first change of up to five listed conversations of the same title. One that names this as its origin, with the right hash, gets a banner, and the notice stops offering another. |

**Tests.** The last three of `successors.test.ts`.

**Cost.** Up to five small calls on opening a conversation whose title others share. A successor with another title is not found.
