# 40.1, 40.2, 40.7: Text typed over a selection went astray in Chromium

**Found by** the second tester of the editor's fixes.

| Part | How it showed | Cause | Fix |
|---|---|---|---|
| 40.1 | Over words beside an inline reply's mark, keys landed on the line above or were lost, and a composition could crash the tab. | Chromium replaced the selection itself, and does that wrongly beside the picture that 29.7's fix put in the mark. | The editor replaces a selection that touches a mark. For a composition it deletes the selection first. |
| 40.2 | A composition over a link's end saved its first syllable twice. | By reading: Chromium composed inside the link, which was then redrawn. | The editor first deletes a selection that holds a link. |
| 40.7 | Dictated lines over a selection of several lines were run together. | 35.1's fix inserted them as one line's text. | The editor inserts them as lines ([44.1](44.1-lines-without-a-key.md)). |

**Test.** "keys and a composition take the place of" and "dictated lines" in `compositions.test.ts`. In `7bc1dc8d:finds/clients`: `typing_over_words_at_an_anchor_goes_astray.mjs` and `text_over_two_lines_loses_its_line_breaks.mjs`.

**Cost.** Where the selection is deleted first, undo may take two steps, and the new text is not placed inside the old, so words that someone adds after it at that moment may come first. Typing at a caret is unchanged.
