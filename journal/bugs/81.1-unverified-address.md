# 81.1: An address that the user info calls unverified got an account

**Found by** the tester of outside services, with a stand-in provider whose ID token has `email` but no `email_verified`.

**Cause.** The user info was asked for only if the name, subject or address was missing, and no verdict counted as a yes.

**Fix.** It is also asked for a missing verdict, where accounts are made from `email`. A no in either place refuses, and so does a verdict that is only about another address.
If the user info cannot be reached, a newcomer gets 503. A provider that gives no verdict anywhere, or refuses its user info, still makes accounts as before.

**Test.** `SignOnTest.theUserInfoHasItsSayOnANewcomersAddress`, which failed before. No real provider was tried.

**Cost.** With `create_accounts`, one more call to such a provider at each sign-in.
