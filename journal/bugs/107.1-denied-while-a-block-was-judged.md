# 107.1: A member got 404 while a restored block was being judged

**Found by** the tester of records, a model, from reading. A fixer confirmed it in the simulation, not on real nodes.

**How it showed.** A restore brought back a block that Bob had lifted. As 60 conversations came back, reads of some got `not_found` for a moment. A write is denied by the same code, and for good.

**Cause.** Such an invitation is declined until the leader has judged it. The host's word was enough to deny a call meanwhile.

**Fix.** `HostQuestion.isFinal` also waits for that review.

**Test.** `BlockedInvitationsTest`, which failed before. Tries with one conversation all passed, since the review was quicker than the host.

**Cost.** In a restored domain, a call about a rightly declined invitation gets its 404 only once the departure is saved.
