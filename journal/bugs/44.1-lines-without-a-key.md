# 44.1, 46.1: Lines that came without a key deleted the rest of a list item

**Found by** the clients tester and the tester of the fixes, separately.

**How it showed.** In Chromium, dictated text with a line break lost its later lines, and the saved words after the caret in a list item, under "Saved". In a paragraph the caret ended inside the last word, and in code the break became a space.

**Cause.** Each list line is a list with one item. Chromium adds a second item to it, and ProseMirror reads back only the first. 40.7's fix had left such text to the browser.

**Fix.** `typeLines` cancels the input and inserts it as a plain paste does. Three relatives lost the same words:
- A composition that ends in several lines. Its `beforeinput` cannot be cancelled, but its `textInput` can.
- An extension's `execCommand("insertText")`, which has no event to cancel, and a new paragraph with no Enter key. For both, `partListItems` gives each added item its own list before ProseMirror reads the page. It leaves a phone's Enter key to ProseMirror ([53.3](53.1-fixes-that-reached-too-far.md)).

**Still open.** In a code line, line breaks from `execCommand` become spaces, and so does a keyless `insertLineBreak` in a list. The screen shows what is saved, and no word is lost. The browser adds no item there, so `partListItems` does not help.

**Test.** "dictated after composing" and "lines that an extension inserts" in `compositions.test.ts`; the one for a code line is expected to fail. In `7bc1dc8d:finds/clients`: `lines_without_a_key_delete_the_rest_of_an_item.mjs` and `dictated_lines_in_a_list_are_lost.mjs`.

**Cost.** Each key's text is searched for a line break, and the items of the caret's list are counted.

## The rest, in 0.4.0

Three commands were run in five kinds of line, at three places each. In code Chromium adds `<br>`, and for `insertLineBreak` elsewhere a bare U+000A, doubled at a line's end. ProseMirror reads both as spaces.
`partLines`, which replaces `partListItems`, now cuts the line at each of them before ProseMirror reads it. It does so only after an insertion, because a deletion can leave a stray `<br>`.

The same runs showed that an empty line ends a list, and leaves the caret in a `div`. The old search from the caret would then have missed the list and its added items. It now steps back over such blocks.

**Test.** "an extension's" in `compositions.test.ts`.
