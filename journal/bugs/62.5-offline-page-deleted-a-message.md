# 62.5: An offline page deleted a message that someone had taken up

**How it showed.** Bob emptied his reply and lost his connection. Alice wrote in the blank message. When Bob left the conversation, her words became "Edited while being deleted".

**Cause.** Since [60.5](60.5-emptied-message.md) the blank message stays for the whole visit, and a laptop may sleep through most of that. The page judged by what it had last heard.

**Fix.** Without a connection or a live host, it deletes only messages whose creation has not come back.

**Test.** "a page that is offline" in `undoing.test.ts`.

**Cost.** The other blank ones then stay until someone deletes them. A page that has yet to notice the outage still deletes, and the other's words are kept as before.
