# 4.3: A refused edit read as saved, and one bad edit refused good ones

**Found by** the clients tester. `saveState` went to "saved" after a refusal. An address in capitals made saved posts in other conversations read as refused, and dropped others.

**Cause.** "No backlog" meant saved. `Edits` did not check what `Delta.parse` checks, and `BAD_REQUEST`, which names no delta, gave up every backlog.

**Fix.** `saveState` has "refused", until `dismissRefusal` (Java: `REFUSED`, until the next edit). `Edits` throws for all that the server calls malformed. After a `BAD_REQUEST`, as stored deltas can still cause, deltas go one at a time until the bad one is known, and only its writer is refused from there.

**Tests.** `client.test.ts`: "a refused edit is not called saved", "finds the delta that the server calls malformed", and the table "throws for". `SavingTest.keepsRefusedTextAndCarriesOnAsANewWriter`. The old test of `BAD_REQUEST` asserted the bug, and was replaced.

**Cost.** A program that waits only for "saved" now waits for ever after a refusal. The search takes a round trip for each delta ahead of the bad one.
