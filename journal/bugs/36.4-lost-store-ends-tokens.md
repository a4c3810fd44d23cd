# 36.4: One node's lost store made a restore end valid tokens

**Found by** the tester of [31.1's fix](31.1-second-restore-undoes-a-removal.md), a model that did not write the code.

**How it showed.** With `--keep-tokens`, a token that nobody had revoked answered 401 for good.

**Cause.** [30.9's fix](30.9-token-that-the-first-release-revoked.md) took a token that the old data lacked as revoked, also where that data was only a log.

**Fix.** What data lacks counts only if its log continues its store. `restore` names a folder in which it does not.

**Test.** `RestoredAccessTest.aLogWithoutItsStoreEndsNoToken`.

**Cost.** None.
