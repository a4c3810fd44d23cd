# 32.6, 29.9: A conversation that was opened by its link marked nothing as new

**Found by** the tester of the browser's fixes, and the third clients tester. It then counted as read.

**Cause.** The page took the read mark from the sidebar's list, once. That list may not have come yet, and lacks what is beyond its first 40 entries or outside a search.

**Fix.** If the list lacks the conversation, the page looks for it among the unread ones on the server. The read mark does not move until that has its answer, or has failed five times.

**Test.** `read-marks.test.ts`: "that the list does not show".

**Cost.** Opening a conversation that is not listed takes one more call for each 100 unread conversations.
