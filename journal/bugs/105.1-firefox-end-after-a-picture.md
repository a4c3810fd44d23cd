# 105.1: in Firefox, End after a picture dropped all further typing

**Found by** the web tester: after a picture that ends a line, End and then a caption typed nothing, under "Saved".

**Cause.** With the caret already there, Firefox moves it into the picture's button, and the focus with it. Keys on that button are not the editor's.

**Fix.** When the caret and the focus go from the text into a file by anything but Tab, `keepCaretOutOfFile` puts them beside the file. Tab still reaches the button.

**Wrong guesses.** The block image is not the cause: an inline one, `user-select: none` and a flex button changed nothing.

**Test.** clients/firefox_end_after_a_picture_drops_typing.mjs. **Cost.** None.
