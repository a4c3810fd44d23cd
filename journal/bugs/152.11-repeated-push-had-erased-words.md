# 152.11: A repeated push had words that were erased

**Found by** a tester, which is a model. A push service answered 503, the message was erased, and the next try had its words.

**Cause.** Before each try the sender asked whether the reader still had access, and then sent what it had made first.

**Fix.** That question is now answered with the push as the present text gives it, or with none if the mention has gone. Dropping a push whose words had changed would have lost most, since people go on typing.

**Test.** `PushTest.aPushThatWaitsHasOnlyWordsThatAreStillThere`.

**Cost.** Each try reads the mention's message again.
