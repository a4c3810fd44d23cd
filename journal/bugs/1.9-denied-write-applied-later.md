# A write that was answered 404 was applied later

**Found** by the record tester, an independent model. A post went to a paused node, and its repeat elsewhere got 404. Its author was invited again, the node resumed, and the post appeared.

**Cause.** A node's own denials left nothing for the key, so they could not stop a try that was still on its way.

**Fix.** A denial whose reason could pass (`not_found`, no such version, a private reply's 403) is logged before it is given, as a refusal of the key's writer.
The log drops it if a delta of that writer got in first, and the caller then gets 503. An HTTP write at a follower now leaves for the host only once it is committed, since a denial may be ahead of it.

**Not tried:** dropping a request whose connection has closed. A proxy hides that, and a node can pause after it has looked.

**Test.** `FinalAnswersTest.aTryThatArrivesAfterItsWriteWasDeniedIsNotApplied` and `anEditOfAVersionThatWasNotThereIsNotAppliedOnceItIs`.

**Cost.** A log entry and two rows for each denied write that has a key. One commit more before a follower's HTTP write leaves. A key that got 404 keeps that answer. A new kind of command in format 3.
