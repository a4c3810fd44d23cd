# A first visit with a stale list cleared a mention that was never on the screen

**Found by** the web tester, a model, by opening a conversation as the network came back.

**Cause.** `findUnread` took the mention from the inbox's list, however old that was. For an unlisted conversation it took a failed call for no mention.

**Fix.** `Inbox.mentionIn` uses the list only if it is as new as what is shown, and otherwise asks. The read mark waits for the answer.

**Test.** `read-marks.test.ts`; `first_visit_clears_an_unseen_mention.mjs`.

**Cost.** One more call on such a visit.
