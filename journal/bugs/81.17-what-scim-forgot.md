# 81.17: SCIM forgot a deactivation, and erased a name

**Found by** the tester who rolled out two domains by the guides. Ending a suspension let in someone who had left meanwhile. And a user who was provisioned without a name lost the provider's for good.

**Cause.** An account could record only one cause of being disabled. An absent name was stored as an empty one, and sign-on passed over every provisioned account.

**Fix.** From format 5, `left` records a deactivation beside an operator's disabling or a restore's lock, in either order. `enable` then lifts only its own cause, and answers 409. A user with no name from the directory is marked so in the index, and takes the provider's at each sign-in.

**Test.** `ScimTest.endingASuspensionLetsNoLeaverIn` and `theProviderNamesWhomTheDirectoryDoesNot`. Both failed before.

**Cost.** One more field in an account's row. Deactivations that were forgotten before stay so, until the directory sends them again.
