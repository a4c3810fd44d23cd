# A hook's styles took characters out of links and code

**Found by** the testers of outside services and of public reports, both models. ``*Do not run `rm logs/*` yet*`` lost the command's star, and a bare `…/Raft_(algorithm)` its bracket.

**Cause.** One pattern sought everything, and a style ended at the next mark wherever that stood.

**Fix.** `SlackText` finds code, references and addresses first, and pairs only the marks outside them. A bare address keeps a bracket that has its pair, and ends before `&gt;`.
Marks at its very end may still close an open style, as `*https://example.org*` needs.

**Test.** `OtherFormatsTest.aMarkInsideALinkOrCodeIsNoStyle` and `aBareAddressEndsWhereItsSentenceGoesOn`; `NothingDroppedTest`.

**Cost.** A line is read a few more times, off the loop.
