# 151.12: A waiting file was sent from its original

**Found by** a tester, a model, that read the File API. A file was attached offline, and its original was saved again. Firefox sent the new bytes, cut to the old size. Chromium said that it could not be read.

**Cause.** A picked `File` only refers to the disk. The page stored it in IndexedDB, but sent the picked one.

**Fix.** The page streams the file into a blob of its own when it is attached, and stores and sends only that.
Reading it back from IndexedDB was proposed, and lost: a private window's database only refers to the original too, and a full disk has no copy at all.

**Tests.** "A waiting file is sent as it was attached" in `left-files.test.ts`, in a private window, with the original changed and deleted. Both failed before. `firefox_sends_a_cut_copy_of_a_changed_file.mjs` has Firefox.

**Cost.** The browser holds one more copy until the file is in its message, in memory or in its own temporary files.
