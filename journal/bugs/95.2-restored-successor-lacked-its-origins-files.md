# 95.2: A successor that a restore brought back lacked its origin's files

**Found by** the tester of storage and files, a model.

**How it showed.** The host recovered a successor from a member that had its text and not its files. It answered 404 for a file that it gave under the origin.

**Cause.** A due row that is made from history has no origin. Only the one stocktaking read the `origin` attribute, and it skips files that are due.

**Fix.** The leader reads the attribute whenever it looks for a hosted file that one of its own users named (`Heirlooms.withOrigin`), and the stocktaking no longer does. No row changes, so this also mends rows that 0.4.0 wrote.

**Test.** `OwedFilesTest.aSuccessorThatARestoreBringsBackGetsThemFromItsOrigin`. `ForgottenFilesTest` has the outsider who claims an origin.

**Cost.** One read of a conversation's first block. Anybody can write that attribute, so the origin judges the claim.

## An author who had left the origin

At first a claim counted only while its author took part there, though leaving is the natural next step. Now it also counts if the attribute has the true hash of the copied version, and the author was not removed between that version and the naming of the file (`OriginClaims`).
Accepting anyone who ever took part lost, since it would let them fetch files after their removal.

**Test.** The second case of the same test, which failed before, and `whoeverClaimsAnOriginAfterLeavingItGetsNone`.

**Cost.** For such an author, each piece of a file reads the origin's versions between those two moments, and gives up after 10,000. For an origin that is hosted elsewhere, two hosts' clocks are compared.

## A former member who had learnt a later hash

The tester of blocks, a model, found by reading that such a claim counted too, since no removal came after that version. Any successor shows a hash, so it proves nothing. With a file's digest as well, she got a file that was added after she had left.

**Fix.** The author must have taken part at the copied version. The last version up to it that they wrote, or that changed their role, decides. If none is within 10,000, one within the next 10,000 will do.

**Test.** `OwedFilesTest.norDoesOneWhoHasLearntTheHashOfALaterVersion`, which got the file before.

**Cost.** Up to 20,000 more versions are read for each piece. An author who has left, with no trace in those, gets the files only from the successor's members.
