# 41.1: A replacement that 0.2.0 saved is listed as refused after a restore (open)

**Found by** the tester of [29.8's fix](bug-29.8-http-replacement-jumps-left.md), a model that did not write the code.

**How it showed.** A follower on 0.2.0 saved a replacement, was upgraded, and was restored from the backup before it. The program repeated the write before the host was heard.
The text was saved once and later repeats got the first answer, but `/v1/refused` listed it too.

**Cause.** Since 29.8's fix a replacement makes other bytes. The restored copy does not know that the key is taken, so it holds the new form, and keeps its text when the history shows the old one in its place.

**Why it is open.** No fix was tried. One way is not to keep a displaced delta whose text the saved one has, which changes what a log entry does.
29.8's fix stays: without it any concurrent replacement can land in the wrong place, and this loses nothing.

**Test.** `ReplacementTest.aRepeatThatIsHeldAfterARestoreIsNotListedAsRefused`, expected to fail.
