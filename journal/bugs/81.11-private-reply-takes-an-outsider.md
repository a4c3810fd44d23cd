# 81.11: A private reply took in someone from outside its parent, over HTTP

**Found by** the access tester and the tester of screens, both models.

**Cause.** `ReplyCheck` asked the parent's host before it denied, and allowed on the word of any copy. A caller who was out of the parent was not checked at all.

**Fix.** It waits for the host's head before it allows too. Someone who has been in the parent, and is no longer, adds nobody.

**Test.** `StaleCopiesTest`.

**Cost.** Adding someone to a reply whose parent is hosted elsewhere takes a round trip more, and is 503 while that host is away.
