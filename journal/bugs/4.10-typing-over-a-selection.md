# 4.10: 150 typed over 100 became 50

**Found by** the editor tester. Someone else's delete or undo of the old text took the first typed character with it.

**Cause.** `LocalEdits` kept the old items for a common prefix and suffix, so that character was never inserted.

**Fix.** Only a change of style keeps items. ProseMirror also trims what is the same from an input, so that is widened to the selection again.

**Test.** beside-others.test.ts, "typed over a number", and random-neighbours.test.ts, whose model knows each character's place and owner. **Cost.** One more item for such a key.
