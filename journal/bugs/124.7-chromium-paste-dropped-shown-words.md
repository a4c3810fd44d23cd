# 124.7: Chromium's paste left out shown words (fixed in part)

**Found by** the tester of the clients. `Set <input value=42> workers` was saved as `Set workers`. A textarea's text, a drawing's text and a visible child of an invisible element were lost too. 0.4.0 does the same.

**Cause.** The reader passed over fields, drawings and all of an invisible element.

**Fix.** An invisible element is searched for parts with `visibility: visible`.

**Test.** clients/chromium_paste_drops_a_visible_child_of_an_invisible_element.mjs and a row in typed-and-pasted.test.ts, which failed first.

**Wrong guess.** That a field's value could be read from the HTML. Chromium copies an input's first value, not what was typed there, and a textarea as empty.

**Tried and undone.** da02345b read the two forms of the copy in step, and gave each field, menu or drawing what the plain text had in its place, if all other words matched. That cut figures and moved them to other fields (130.1), and brought in words that the page did not show (130.3). Wrong figures are worse than missing ones, and no time was left for another fix and its tester. Pasting the plain text instead would bring in hidden words too.

**Open.** The words of fields and drawings are left out. clients/chromium_paste_drops_shown_words.mjs and clients/chromium_paste_drops_fields_that_it_cannot_place.mjs, whose fields that attempt could not place either, are tagged `known issue`.
