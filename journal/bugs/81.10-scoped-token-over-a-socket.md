# 81.10: Over a socket, a token for one conversation created and set `parent`

**Found by** the access tester. HTTP refused both.

**Cause.** A session checked only the conversation's id.

**Fix.** A delta that creates or sets `parent` needs a token that may write anywhere. Otherwise the session gets `Goodbye`, and not a refusal, since the delta may yet come over another token.

**Test.** `LimitedTokenTest.oneForAConversationCannotSetItsParent` and `norCreateIt`. Both failed before.

**Cost.** One flag is read for each delta. Only a limited token's operations are looked through.
