# 30.10: `verify` kept only the last `--root` of a domain

**Found by** the third tester of the operator's tools, a model. A domain that had been set up again wrote under both its roots, and `verify` with both failed the honest export.

**Cause.** The option was collected in a map by domain. No other option is.

**Fix.** It is a list.

**Tests.** `VerifyCommandTest.trustsEveryRootThatItIsGivenForOneDomain`, and `7bc1dc8d:finds/operator/verify_drops_a_domains_other_root.py`.

**Cost.** None.
