# 58.7: The repeat of a write that 0.2.0 refused got 404

**Found by** a tester, a model. A reader's edit was refused under 0.2.0. She discarded its text and was removed. After the upgrade, the repeat got 404 instead of 403.

**Cause.** One who has left gets a first answer only for the very same delta, or she could measure the text by which edits fit ([2.10](2.10-strangers-measure-a-conversation.md)). 0.2.0 noted that delta only in the kept text.

**A wrong guess.** It was thought to have no fix, since nothing says which request was refused. But the rule is only there to stop probing, and an answer that never depends on the request shows nothing.

**Fix.** If nothing says which request a key's refusal was for, every request under that key gets that refusal, and the document is not read.

**Test.** `OutsidersTest.aRefusalOfAnUnknownRequestAnswersEveryOneAlike`, which failed before.

**Cost.** Another request under such a key gets the old refusal and not 404. Its sender has seen that answer already.
