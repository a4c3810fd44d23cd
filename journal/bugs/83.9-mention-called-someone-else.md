# 83.9: A retyped mention read "@carol" and called Bob

**Found by** the testers of the screens. Also, `Meet @` and Enter mentioned the first participant.

**Cause.** A mention is an attribute of each of its characters, and any that were left kept calling. The menu always had a choice made.

**Fix.** An edit that cuts into a mention takes the attribute from all of it, in the same step of undo (`mention-edits.ts`). A composition does so when it ends. Part of a mention is copied as plain text, and a file or an inline reply goes after a mention, never inside.
After a bare `@`, nobody is chosen until an arrow key or Tab is pressed.

**Tests.** Three in `mentions.test.ts`. One that was there asserted that `@bo-b` still calls Bob. It now types after the mention.

**Cost.** Each key looks through its line's nodes once more. Pages of 0.4.0 and programs can still leave any text as a mention, whose tooltip says whom it calls.
