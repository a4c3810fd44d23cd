# 97.6: An address was called undelivered before the directory had been read

**Found by** the tester of the upgrade, a model, on a new machine whose directory was down.

**Cause.** The fix of 80.14 missed `GET /v1/addresses`, which took an unknown domain for an untrusted one.

**Fix.** Until the directory is read it answers `elsewhere`, which promises nothing. The only other user of that test, `Patcher`, looks again by itself.

**Test.** `BlockedDomainTest.anUnknownDomainsAreNotCalledSoBeforeTheDirectoryIsRead`, which failed before.

**Cost.** Meanwhile a mistyped domain gets no warning.
