# 90.4: An account that was disabled and then deleted could never be enabled

**Found by** the tester of the fixes of access, a model, in a domain with SCIM and no sign-on.

**Cause.** Since [81.17's fix](81.17-what-scim-forgot.md) only the directory could end a leaver's mark, and it cannot reach an account with no resource and no link.

**Fix.** `enable` ends the mark of such an account. That lets nobody in, since the account has no link, password or token until the operator gives it one. A domain that has dropped its directory can delete the user with the admin secret, and unlink.

**Test.** `ScimTest.aLeaverWhomTheDirectoryCannotReachIsTheOperatorsToEnable`, which failed before, and `deleted_and_disabled_account_can_never_be_enabled.py`.

**Cost.** None.
