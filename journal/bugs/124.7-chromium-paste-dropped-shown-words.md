# 124.7: Chromium's paste left out shown words (fixed in part)

**Found by** the tester of the clients. `Set <input value=42> workers` was saved as `Set workers`. A textarea's text, a drawing's text and a visible child of an invisible element were lost too. 0.4.0 does the same.

**Cause.** The reader passed over fields, drawings and all of an invisible element.

**Fix.** `html-fields.ts` reads the two forms of the copy in step, and gives each field, menu or drawing what the plain text has in its place. It does so only if all other words match. Passwords, placeholders and hidden fields stay out. An invisible element is searched for parts with `visibility: visible`.

**Wrong guess.** That the value could be read from the HTML. Chromium copies an input's first value, not what was typed there, and a textarea as empty.

**Test.** clients/chromium_paste_drops_shown_words.mjs and rows in typed-and-pasted.test.ts, which failed first.

**Cost.** A chart's labels are now pasted with the words around it. A field that touches a word is parted from it by a blank.

**Open.** Fields are still left out where their words cannot be placed: beside an empty field, when a field's line starts like the words after it, or when the plain text has words that the HTML lacks, such as a file chooser's. A guess could put a figure in the wrong column, and pasting the plain text instead would bring in hidden words, so neither was written. Firefox's copies are read as before. clients/chromium_paste_drops_fields_that_it_cannot_place.mjs is tagged `known issue`.
