# 18.1: "Not all saved" hid where later typing was

**Found by** random-session.test.ts, once, on seed 8: a word typed into the title was not in the saved title.

**Cause.** The word was not lost. The failure's screenshot shows it among the refused text. Since the fix of 4.20, kept text made the status "Not all saved" whatever else was waiting, until it was discarded. So nobody could tell whether later typing was saved, held or only on the device. The test waits for the status before it removes the typist, and went ahead with the word still gathering.

**Fix.** The status shows both, as in "Not all saved · On this device". The random test is unchanged.

**Wrong guess.** A takeover after the reload that came just before, or the focus leaving the title.

**Test.** typing-status.test.ts, "refused text does not hide". With keystrokes gathered for 700 ms instead of 300, seed 8 failed in the same way in both of two runs before the fix, and in neither of two after it. **Cost.** None.
