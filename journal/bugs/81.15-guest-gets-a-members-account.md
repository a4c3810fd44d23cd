# 81.15: SCIM gave a guest a member's account

**Found by** the tester who rolled out two domains by the guides. With `adopt_accounts`, `alice@elsewhere.test` took over Alice's account and read her conversations.

**Cause.** Provisioning dropped all that follows the `@`. Only sign-on checked `domains`.

**Fix.** A user who is not linked already gets an account only for a name within `domains`, or one with no `@`. A node without `[sign_on]` has no such list. There any name makes an account, which nobody can sign on to, but only the domain's own adopts one.

**Test.** `ScimTest.aGuestGetsNeitherAMembersAccountNorItsAddress`, which failed before.

**Cost.** An organisation whose `userName`s end in another domain must list it in `domains`.
