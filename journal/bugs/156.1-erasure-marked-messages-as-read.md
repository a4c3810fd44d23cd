# 156.1: After an erasure, opening a conversation marked unseen messages as read

**Found by** a tester of the web app, a model. 60 messages and a mention were unread, 11 were shown, and none stayed unread.

**Cause.** The page finds what is new from the changes after the read mark. Until the scrub those get 403, and it then read from the erasure on, as for someone who was added again.

**Fix.** It also asks the server how many messages are unread. With N, no unread text is older than the Nth last message that others began. All that others changed since then counts as unseen.
Serving blank changes over HTTP lost, since programs are promised the 403. The time of the read mark would be exact, but needs a new field.

**Test.** "An erasure leaves unread what has not been on the screen" in `after-erasure.test.ts`. It failed before.

**Cost.** Until the scrub, a few messages that were read may be marked as new.
