# 60.8: Playback called the undoer the writer

**Cause.** Undo inserts a copy, and playback coloured each item by who inserted it.

**Fix.** Undo already announces what it copies ([18.2](18.2-undo-beside-others.md)), so playback follows each copy back to its first original, and uses that writer's colour.

Any client can announce anything, and could spell a new sentence from someone's deleted letters. So the tooltip names both, as "alice, brought back by bob", and the step reads "brought back text".

The exports and the API name no writer of single words. They list the undoer among the message's editors, which is true.

**Test.** "playback names the writer" in `undoing.test.ts`. **Cost.** A weak entry for each restored item. Undos by 0.2.0 announced nothing, and still count as typing.
