# 152.10: "There is nothing to erase", while playback had the password

**Found by** a tester in the browser, a model, that backspaced a password away and followed the guide.

**Cause.** The dialog's first choice is deleted *messages*. The guide said "if you have deleted it already", and the answer did not say what it had looked for.

**Fix.** The dialog also lists the 20 messages that last lost words and are still there, and says that those words stay until their message is erased. The guide tells the two cases apart.
Counting them under "All deleted messages" lost: nearly every typed message has lost a typo, and all its present text would go too.

**Tests.** "A password that was backspaced" in `erasure.test.ts`, with and without other words. Both failed before.

**Cost.** None.
