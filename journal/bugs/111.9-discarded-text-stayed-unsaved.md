# 111.9: "Not all saved" stayed after the text was discarded elsewhere

**Found by** the tester of the editor's fixes: 20 s after `DELETE /v1/refused/ID`, an open page still said so.

**Cause.** A page asks for refused text when a conversation's change is announced, and a discard was not.

**Fix.** `News` announces it to its author, as it does a read mark.

**Test.** clients/refused_text_that_was_discarded_elsewhere_stays.mjs, and the end of "hears of a prompt refusal" in held-elsewhere.test.ts, whose three cases failed first.

**Cost.** One announcement for a discard. A node of 0.4.0 makes none. The browser in which the text was typed has a copy of its own, and shows that until it is discarded there.
