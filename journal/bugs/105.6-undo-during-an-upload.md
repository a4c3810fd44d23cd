# 105.6: undo during an upload deleted the words before it, and the file was published

**Found by** the web tester: a sentence, the wrong file over a slow link, and Ctrl+Z left the file without the sentence.

**Cause.** A file had a turn among the steps of undo, but no step until it arrived.

**Fix.** `Undoing` cancels the message's last upload if its turn is later than the last step's. Redo begins it again, until the person types or turns to another message. A history that is carried over after a refusal now keeps its turns too. That was found by reading: its steps all counted as later than an upload under way.

**Test.** "undo cancels an upload in its turn" in late-files.test.ts, and clients/undo_during_an_upload_deletes_words_and_sends_the_file.mjs. **Cost.** Redo sends the bytes again.
