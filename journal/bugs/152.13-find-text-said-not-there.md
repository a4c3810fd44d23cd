# 152.13: `find-text` said "It is not there" of texts that were

**Found by** a tester, which is a model: with a key that had Windows line ends, two secrets on two lines, a discovery's zip, a gzipped backup and an empty folder.

**Cause.** It sought the file's whole content, and searched any file that it did not know as bytes.

**Fix.** It seeks each line, less the spaces around it and a PEM key's first and last. A line that is too short, an archive, a compressed upload and an empty folder are `unread`, with exit 4.
Opening archives lost: an upload's chunks lie in several tables, and an archive of a data folder needs unpacking anyway.

**Test.** `FindTextTest`.

**Cost.** A domain with zipped uploads, such as office documents, gets exit 4 where it got 0. The search is still exact, so another letter case is not found.
