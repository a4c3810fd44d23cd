# 151.6, 152.5, 152.12: An erasure took files that it should have left, and left some that it should have taken

**Found by** testers, which are models, on real processes. The fetch that outlived a failover was a known issue.

| How it showed | Cause |
|---|---|
| Bob's confirmed upload went with Ann's message, which had the same file. | Nothing recorded a repeated upload. |
| A broken upload of the file stayed, under `erased`. | The drop listed only the finished one. |
| A file that rightly stayed was served under its erased name. | Its rows were spared whole. |
| A domain that got its user's message only in blank form kept the file. | It learnt of files from the erased text. |
| A fetch ended just as its leader dropped the file and failed. | The leader checks a write against other writes only, so a second drop followed, from its memory. |
| A new domain fetched an erased file back from a holder. | Its first reading of all histories saw the text that the scrub had yet to make blank. |
| The page pasted a picture that had been cut from a message before its erasure. | It trusted the clipboard's origin. |

**Fix.** A `FileCensus` reads what still names each file, and `FileVerdicts` adds who has uploaded it and not yet attached it (`Keys.FILE_UPLOADER`). The verdict is logged behind a `RowGate`, so no write of that conversation is judged before it and applied after it. That replaces the second drop.
Files go before the text, in steps, so a failover between two steps leaves the erasure pending. Before, it left all files past the first 1,024.

**Options that lost.**

- *Keep only recent uploads.* A program, or a device that went offline, may attach days later, and nobody asked for that file to be erased.
- *Spare every repeated upload for good.* An author who attaches a file of passwords twice would leave it on the disks. So their own repeat has an hour, during which the domain says `pending`.
- *Digests in the host's notice.* They confirm a guess, salted or not. A domain that cannot see what was erased drops what those authors had uploaded before, if nothing names it.
- *Dating the upload.* I tried that first. A node that does not lead may have no steady time yet, and its note was 60 years old. The hour runs from the erasure.

**The sweep.** After `finish-upgrade`, `OldErasures` takes a census of each conversation with an earlier drop, unless a hold covers it, and the root begins one scrub.

**Tests.** `ErasedFilesTest`, `OldErasuresTest`, `upgrade_sweeps_what_was_erased` and the testers' cases.

**Cost.** Format 7. An upload takes one more commit. A drop reads the whole history of a conversation that has files. If it takes a file, that conversation's unfinished uploads get 503. The sweep first dropped uploads that 0.6.0 took and nobody had attached, [which was a loss](151.6-sweep-took-a-waiting-upload.md).
