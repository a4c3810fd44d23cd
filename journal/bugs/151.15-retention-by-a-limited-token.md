# 151.15: a token that may not erase could set a retention of one day

**Found by** a tester (a model).

**How it showed.** A token for one conversation got 403 for an erasure, but its `!retention: 1` was saved. A day later the host would have erased the conversation.

**Cause.** A token's limits were checked by route, and retention is an attribute, which any write can set.

**Fix.** `Session.submit`, which every delta passes, turns away a limited token's delta that sets a period. `PATCH C` says so first, with 403. So does a creation, which a second tester found to get 503 for ever (`limited_tokens_creation_with_retention_gets_503`). Lifting a period stays allowed. So does the period that a successor inherits, since an owner chose it: that very write is waived while it runs, as a crowd's is. Refusing it would have left a half-made copy.

**Tests.** `LimitedTokenTest.noneCanHaveAConversationErasedByItsRetention`, and `ProgramsTest.aLimitedTokenSetsNoRetentionThoughItsSuccessorInheritsOne`.

**Cost.** A program that set retention with a limited token needs one without limits.
