# 29.1: A write that was answered 404 `no_message` was applied by its repeat

**Found by** the third clients tester, an independent model.

**How it showed.** With the relay down, a program posted, got 202, and edited that message: 404 `no_message`. Once the post was saved, the same request with the same key changed it.

**Cause.** The fix of [1.9](1.9-denied-write-applied-later.md) listed the denials whose reason can pass, and left this one out. Reads had a second list, which did have it.

**Fix.** One list (`Absence.isReason`) serves reads, writes and the log of denials. So `no_message` waits for the host's head, is 503 if the host cannot be asked, and is logged before it is given.
A request that makes no delta, under a key that has made one, is `key_reused`.

**The other local denials.** `does_not_fit` and a delta's size depend only on the request and its base version. `exists` and `key_reused` never pass. The rest were logged already.

**Test.** `FinalAnswersTest.anEditOfAMessageThatWasNotThereIsNotAppliedOnceItIs` and `aMessageThatTheHostMayHaveIsNotDenied`, and `7bc1dc8d:finds/clients/write_denied_no_message_is_applied_later.mjs`.

**Cost.** At a follower, that 404 takes a round trip to the host. With a key it takes a log entry, and the key keeps the answer.
