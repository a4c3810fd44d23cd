# Reusing a refused key overwrote its kept text

**Found** by the API and record testers, independent models. Another request under a refused key got the first one's reason, and replaced its text. A repeat revived discarded text. A refused creation, repeated once the name was taken, got 409.

**Cause.** A refusal covers a writer from a number on, and nothing recorded which delta had been refused.

**Fix.** The ledger stores the link of the first delta refused under each number, and keeps only that one's text. Another delta is a conflict, which HTTP calls `key_reused`. A creation looks for its key's refusal before it looks at the name.
Entries of formats 1 and 2 are applied as they were. For their refusals the kept delta, if there is one, stands for the link.

**Test.** `FinalAnswersTest.aRefusedKeyKeepsItsTextAndTakesNoOtherRequest` and `aRefusedCreationGetsItsAnswerAgainOnceTheNameIsTaken`.

**Cost.** One small row for each refused delta, for good.
