# 53.1-53.6: Five fixes of the editor reached too far

**Found by** a tester of the web app's fixes. Each case was right before those fixes, so each fix was narrowed.

| Part | From | How it showed | Cause | Fix |
|---|---|---|---|---|
| 53.1 | [44.4](44.4-pasted-grids.md) | A pasted `/srv/$APP/cache` became `/srv/ $APP /cache`. | All children of a flex row got spaces. | A row needs a gap or `space-*`, or two elements with a margin, padding or size. Code, and children without text, get none. |
| 53.2 | [44.2](44.2-links-behind-their-addresses.md) | ":-)" after a pasted address made it lead to `.../412:-`. | Every address took in what was typed after it. | Only one whose end is being corrected does, and not `..`, `--` or final punctuation. |
| 53.3 | [44.1](44.1-lines-without-a-key.md) | With Android's user agent, Enter before a ticked item gave the tick to the empty one. | After `partListItems`, ProseMirror no longer ran Enter's command. | A phone's Enter is left to ProseMirror. With no key, the tick stays with the first item that has text. |
| 53.4 | 44.2 | After `~~` around a pasted address, the sentence went on struck out. | By reading: the link took in `~`, and the step that took it out again cleared the stored marks. | That of 53.2. |
| 53.5 | [46.3](46.3-caret-inside-a-backspaced-word.md) | After a refusal, typing went on at the end of a line that had come back. | The caret went after everything that Backspace had deleted. | It stops at the end of its own line. |
| 53.6 | [44.6](44.6-line-rules-again.md) | `## ` in a heading stayed as text. | Only lists could change their kind. | Headings can too. |

**What failed.** Taking the tick's attribute off the line's own list left both items ticked, so the empty item is moved out instead. 53.3 was not run on a phone.

**Test.** "pasted tables" and "a heading's level" in `typed-and-pasted.test.ts`, "a pasted address" and "being corrected" in `keys.test.ts`, "a ticked item" in `compositions.test.ts`, and `interrupted-caret.test.ts`. `7bc1dc8d:finds/README.md` names the scripts.

**Cost.** Letters added to a whole address stay outside its link, as they did before 44.2. Each edit after a link reads the text between them.
