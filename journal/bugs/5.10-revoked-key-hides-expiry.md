# 5.10: A revoked key hid that the real one expires

**Found by** the operator tester, a model.

**Cause.** `NodeKeys` took the latest expiry of all keys in the file.

**Fix.** A key ends at its expiry or its revocation, whichever is first.

**Test.** `NodeKeysTest.aRevokedKeyDoesNotHideThatTheOneInUseExpires`. **Cost.** None.
