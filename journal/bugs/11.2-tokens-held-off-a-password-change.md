# Bug 11.2: issuing tokens held off a change of password

Found by the tester of the fixes to tokens. While a stolen token issued and revoked others, its owner's `POST /v1/password` got 409 up to 27 times running. No release had this.

**Cause.** To stop two calls from passing 1,000 tokens together, issuing one had begun to write the account's row. A change of password expects that row unchanged, and gave up when it was not.

**Fix.** It starts again, as the operator's changes do. It still refuses if the password, the account's state or the caller's token has changed.

**Test.** `EndedTokenTest.aThiefWhoIssuesTokensDoesNotHoldOffANewPassword`, which failed on the old code. **Cost.** Amid such a flood, the change may take many rounds of the log.
