# The notice of a removal disappeared, and a read mark was not sent again

**Found in** the README's known issues.

**Cause.** The notice followed `access`, which is "loading" while the page asks again. A read mark that failed waited for the conversation's next change.

**Fix.** `Conversation.isRemoved` lasts until the conversation opens. A mark that got no answer, a 5xx or a 429 is sent again every 1.5 s, also once the conversation is left.

**Tests.** `refusals.test.ts`: "the notice of a removal stays"; `read-marks.test.ts`. **Cost.** None. A mark is not stored, so closing the page before it is sent leaves the conversation unread.
