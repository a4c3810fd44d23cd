# 81.13: An overlapping repeat of a change of password got 409

**Found by** the tester of records. Two tries both checked the old password, and the slower then found the account changed.

**Cause.** Only a try that began after the change looked for its receipt.

**Fix.** A try that loses reads the account again, and succeeds if its own receipt and replacement are in force.

**Test.** `TokenApiTest.triesOfOneChangeOfPasswordThatOverlapAllSucceed`, which failed before.

**Cost.** One more hash for such a try.
