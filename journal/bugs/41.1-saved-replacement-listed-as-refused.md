# 41.1: A replacement that 0.2.0 saved was listed as refused after a restore

**Found by** the tester of [29.8's fix](29.8-http-replacement-jumps-left.md), a model that did not write the code.

**How it showed.** A follower on 0.2.0 saved a replacement, was upgraded, and was restored from the backup before it. The program repeated the write before the host was heard.
The text was saved once and later repeats got the first answer, but `/v1/refused` listed it too.

**Cause.** Since 29.8's fix a replacement makes other bytes. The restored copy does not know that the key is taken, so it holds the new form, and keeps its text when the history shows the old one in its place.

**Fix.** The list leaves out a replacement that no host refused, if the checked history has one of that writer's which replaces the same items with the same text (`UnsavedWriter`, `Replacements`).

**Not chosen.** Not keeping the delta, which was the first idea. The log brings entries whose signatures have yet to be checked, so a host could have made held text disappear by forging a like one. Nor would it have helped with text that is kept already.

**Test.** `ReplacementTest.aRepeatThatIsHeldAfterARestoreIsNotListedAsRefused`, whose two cases failed before, and `tests/system/servers/restore_calls_a_saved_replacement_refused.py`.

**Cost.** The row stays, so each listing for that account loads that conversation.
