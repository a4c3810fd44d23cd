# 43.3: After `does_not_fit` or `exists`, the key took another request

**Found by** the record tester, a model.

**How it showed.** An edit got 422 `does_not_fit`, a post under the same key got 201, and a repeat of the edit then got `key_reused`. The same happened after 409 `exists`.

**Cause.** A node logged only the denials whose reason could pass. [29.1](29.1-no-message-applied-later.md) left these two out on purpose, since no later try of them can be applied. That overlooked that the log entry is also what uses up the key.

**Fix.** Every denial of a write with a key is logged (`Denials.isDenial`), except `key_reused`. The host's own `exists`, for the loser of two creations, is in the log already.

**Test.** `FinalAnswersTest.anEditThatDoesNotFitKeepsItsKey` and `aCreationOfATakenNameKeepsItsKey`, and `7bc1dc8d:finds/record/key_of_a_misfit_edit_is_used_again.py`.

**Cost.** Those answers take a log entry. A program that corrects such an edit needs a new key, which it did not in 0.2.0.

**What remains.** A request that is turned away for its syntax, its size or its token never becomes a write, and leaves its key unused.
