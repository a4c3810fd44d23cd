# 81.9: A push was delivered after access had ended

**Found by** the access tester. While the push service was down, five people lost access in five ways. All five pushes arrived seconds later.

**Cause.** Access was checked once, before the push was queued.

**Fix.** Before each try, the sender asks the shard, which reads the latest commit. A node that no longer leads drops its pushes and keeps their rows, which the next leader repeats. A push that the service has taken cannot be called back.

**Test.** `PushTest.aPushThatWaitsIsDueOnlyWhileItsReaderHasAccess` and `PushClientTest.aPushIsNotRepeatedOnceItIsNoLongerDue`. They use the new check, so only the tester's script ran before the fix.

**Cost.** One round among the nodes for each try, shared by tries that coincide.
