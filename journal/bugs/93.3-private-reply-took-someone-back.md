# 93.3: A private reply took back someone who was out of it and its parent

**Found by** the tester of records, a model. Ann removed Carl from both. Bob's copy of the reply still listed Carl, and his `PUT` of the same role brought Carl back.

**Cause.** Two guards each left the case to the other. [The check of the parent](81.11-private-reply-takes-an-outsider.md) skipped whoever the copy listed, and [the mark](81.4-dismissal-makes-a-removed-person-owner.md) is left off an unchanged role. By reading, they also went by two looks at the copy, between which the removal could arrive.

**Fix.** Whatever is not marked is checked against the parent. Both are decided on the document from which the delta is made.

**Test.** `StaleCopiesTest.aPrivateReplyTakesNobodyBackWhomOnlyItsOldCopyLists`.

**Cost.** Such a `PUT` asks the parent's host. Until `finish-upgrade` nothing is marked, so every change of another's role in a private reply is checked like an addition.

The same tester's 93.5, a role change behind a colleague's held removal, went with [90.1](90.1-dismissal-behind-a-held-removal.md).
