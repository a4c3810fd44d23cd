# 152.14: A person's refused text and unattached uploads outlived the erasure of all their messages

**Found by** a tester, which is a model. After `accounts disable` and `erase-messages --person`, which exited 0, both were still on the disks, and only that person could have discarded the text.

**Cause.** An erasure knew only of the history.

**Fix.** Once the host has answered an operator's erasure of all of a local account's messages, the domain logs steps that take its `Remains` in that conversation, and wants a scrub. A hold keeps them.
An upload goes only if it came before any text named it, and no text has since, so no history needs reading.

**What stays.** Uploads from before format 7 have no known uploader. The erasure of a single message leaves refused edits of it: their authors may not have asked for that, and can discard them. Titles are no messages, which the guide now says.

**Test.** `ErasedFilesTest.aPersonsRefusedTextAndUnattachedUploadsGoWithTheirMessages`.

**Cost.** A step of format 7.
