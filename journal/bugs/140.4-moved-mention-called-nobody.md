# 140.4: A mention that was moved called nobody

**Found by** a tester of the web app, a model: by a copy whose original was then deleted, by a move to another message, and by a paste after a reload.

**Cause.** Every pasted mention was silent. The server let a mention live on only in a copy that its deleter made afterwards, in the same message.

**Fix.** A pasted mention is a new one, unless its message has a mention of that person which is not silent, or this page cut one from it. In those two cases the server keeps the first alive: it now also counts a silent copy from before the deletion.

Having the page make the copy aloud when the original is deleted was weighed. It would alert again someone who had read it, and would miss a deletion by a program.

**Tests.** "A mention that is moved … still calls" in `mentions.test.ts`, three cases, and `MentionsTest.aMentionLivesOnInACopyThatWasMadeBeforeItsDeletion`. All failed before.

**Cost.** Moving a mention to another message alerts its person a second time, and so does quoting one. A deleted item does not know that it was a mention, so a later deletion of other text from the mention's delta can let another's silent copy count.
