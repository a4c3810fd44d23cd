# 140.5: A cut file vanished in a paste as plain text

**Found by** a tester of the web app, a model.

**Cause.** The clipboard's plain text had nothing for a file, and such a paste reads nothing else.

**Fix.** The plain text has the file's name in brackets. The page remembers its last copy, and a plain paste of just that text brings its files and inline replies back, without styles. Another tab or program gets the name, so nothing vanishes unseen.

**Test.** "A cut file comes back in a paste as plain text" in `files.test.ts`, which failed before.

**Cost.** The last copy stays in the page's memory.
