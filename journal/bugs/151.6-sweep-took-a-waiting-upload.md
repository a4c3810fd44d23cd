# 151.6, further: The sweep after the upgrade destroyed an upload that waited for its message

**Found by** a tester, which is a model. Bob uploaded before `finish-upgrade`, in a conversation with an old erasure, and posted after it. His message was saved, and its file got 404.

**Cause.** The sweep cannot see what blank text named, so it dropped every file that nothing names and no uploader's row protects. Uploads from before format 7 have no such row. The first fix had accepted that as a cost.

**Fix.** A stored file goes only on evidence: erased text that names it, a naming row whose text is gone, or an uploader's row. Without any, it stays.

**Test.** `OldErasuresTest.anUploadOfTheFormatBeforeStillWaitsForItsMessage`, which failed before, and `sweep_destroys_an_upload_that_waits_for_its_message`.

**Cost.** A leftover of 0.6.0 that has no such row looks like a waiting upload, and stays until its conversation is erased, though the domain has said `erased`. That is an upload whose message its domain got only in blank form, or a fetch that ended behind the drop.
