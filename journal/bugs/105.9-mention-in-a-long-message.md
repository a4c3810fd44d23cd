# A mention far up a long message was marked read unseen

**Found by** the web tester, a model. The reader looked at line 200, and was mentioned in line 1.

**Cause.** A message was read once any part of it was on the screen.

**Fix.** A message keeps the items of its new mentions: from changes, from leaps, and on opening from the changes since the read mark. It stays unread, under "new above" or "new below", until each that calls the reader has been on the screen.
Waiting for every mention in it would have sent readers back to old ones at each edit. That is done only where the new ones are not known: on a first visit, and after more than 5,000 changes.

**Test.** `read-marks.test.ts`, with the page open, cut off and closed; `mention_far_up_a_long_message_is_cleared_unseen.mjs`.

**Cost.** One look at the attributes of each remote insert. A leap makes the items of a changed message that has a mention.
