# 81.3: A linked person could not sign in without the user info

**Found by** the tester who followed public reports of other systems (R58). The ID token had no `name`, and the user info was refused, or signed.

**Cause.** Any failure of that call ended the sign-in, though it was made only for an optional name.

**Fix.** `Claims` keeps the failure, which matters only when a needed claim is missing. Signed user info is read like plain JSON, since both come straight from the provider. Another subject is still refused.

**Test.** `SignOnTest.aLinkedPersonNeedsNoUserInfoButMayNotHaveAnothers`, which failed before.

**Cost.** None.
