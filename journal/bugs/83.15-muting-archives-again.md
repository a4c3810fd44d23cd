# 83.15: Muting archived a conversation again

**Found by** the tester of gateways, a model. Deleting the message that had brought it back did the same.

**Cause.** The end of an archiving was worked out at each read, from today's text, read mark and muting.

**Fix.** Typing and mentions end it also once they are deleted, and being added again also once that is read. Muting, which does change what counts, drops an archiving that has ended.

**Test.** `MentionsTest` of the simulation. **Cost.** A deleted item no longer says what it was, so another's line break that is deleted again ends an archiving too.
