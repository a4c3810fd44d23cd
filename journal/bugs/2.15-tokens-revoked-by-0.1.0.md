# Bug 2.15: an old list revived tokens that 0.1.0 revoked

Shown by the leads tester: revoke under 0.1.0, upgrade, post the list again, and the token works.

**Cause.** 0.1.0 left no trace of a revoked token, and the remedy was a manual step.

**Fix.** An account without a row that dates its creation is from 0.1.0. A list gives it no unknown token unless the call says `new_tokens=1`, and the answer names the account.
A restore now marks the tokens that it takes away, so that posting the list still brings those back.

**Test.** `OldDataTest.aListGivesAnOldAccountAnUnknownTokenOnlyWhenAskedTo`.

**Cost.** A script that gives such accounts new tokens by list must add the parameter.
