# 38.4: A conversation that was opened during an outage marked nothing as new

**Found by** the tester of the changes of participants' turns.

**How it showed.** The page was offline, someone posted, and the conversation was clicked. When the link returned, the message had no "New" tag, and then counted as read.

**Cause.** The page believed the list's entry, however old. After a reconnect the snapshot comes before the new list.

**Fix.** An entry that has nothing unread counts only if it is as new as the version shown. Otherwise the page asks the server, before it moves the read mark.

**Tests.** In the browser, "what is new is marked in a conversation whose entry in the list is out of date". `7bc1dc8d:finds/clients/opening_during_an_outage_marks_nothing_new.mjs`.

**Cost.** One more request when a conversation is opened ahead of its entry.
