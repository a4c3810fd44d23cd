# 18.3: An outsider could be added to a private reply that had just begun

**Found by** invitations.test.ts, "a private reply takes no outsiders", once, on a loaded machine. The app added the outsider without a word.

**Cause.** The app takes the inbox's word for what a conversation answers. A new reply names its parent in its second version, and an inbox that was read after the first said that it answered nothing, until it was read again. That is from the code: the failed run's requests were not recorded, but such an inbox gives the same failure.

**Fix.** An entry of the first version does not count once the page has a later one.

**Test.** invitations.test.ts, "listed before it named what it answers". **Cost.** None.
