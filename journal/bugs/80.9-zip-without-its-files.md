# 80.9: During a split, a zip left out files that the server had

**Found by** two testers, both models.

**How it showed.** The export answered 200 with a sound archive, and listed most files as missing.

**Cause.** `Archive` took every failure of a look-up for a missing file.

**Fix.** Only an answer that the bytes are not here makes a file missing (`FileAccess.isLacking`). Anything else breaks the download off.

**Test.** `ArchiveTest`.

**Cost.** Such an export must be repeated.
