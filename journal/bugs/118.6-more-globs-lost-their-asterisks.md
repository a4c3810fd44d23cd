# 118.6: globs whose ending is no letter lost their asterisks

**Found by** the tester of answers. Typed or posted by a hook, `rm -r *tmp*/` became `rm -r tmp/`, and `rm *2024*.*` became `rm 2024.*`.

**Cause.** The fix of 111.8 wanted a letter or digit after the full stop or slash.

**Fix.** In the editor and in `SlackText`, a wildcard or a bracket there makes a glob too. After a word that begins with a letter, the slash alone does. Amounts such as `*3*/5` keep their style, and so do `**see *this*.**` in the editor and `*a*/*b*` from a hook.

**Test.** clients/more_globs_lose_their_asterisks.mjs, which failed first, four more kinds in `NothingDroppedTest`, and two rows in typed-and-pasted.test.ts. An earlier row expected only the first half of `*a*/*b*` in italics, and now expects it as typed.

**Cost.** `*yes*/`, `*v1*/2` and `*done*.[1]` show their marks. `*2024*/` and `*2024*/01` still read as emphasis, as `*log*` does: they cannot be told from an amount.
