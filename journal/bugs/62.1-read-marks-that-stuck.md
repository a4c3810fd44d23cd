# 62.1, 62.2, 62.3: Read marks that stuck, and old messages called new

**Found by** a model that tested [60.6](60.6-unseen-marked-read.md)'s fix in Chromium. That fix caused all three: since then the mark waits for every message that the page takes for unseen.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 62.1 | A style crossed a message's deletion. Every later message stayed unread on every visit, with no signpost. | The remnant has no row, and so was never seen. The mark asked `Message.gone`, and the rows `isGone`. | Both ask `isGone`. |
| 62.2 | The call for the changes failed as a conversation opened. All 41 messages were tagged New, of which one was. | With no change read, their times were compared with 0. | That failure reaches the loop which asks again. |
| 62.3 | Of 60 messages in 12,000 versions, 55 had been seen, and the inbox counted 36 unread. | Past the 5,000 changes that it reads, the page knew which messages were new but not since when. So the mark stopped there. | Once the reader has got that far, the page reads the next 5,000. |

A key is a version, so 5,000 are some 900 words: an ordinary day's news. Raising the limit instead would make each first visit download a whole history.

**Tests.** The last three of `read-marks.test.ts`, and the last of `unread.test.ts`.

**Cost.** Nothing is marked until the server has given some changes. Someone who reads all of a long backlog in order downloads its changes.
