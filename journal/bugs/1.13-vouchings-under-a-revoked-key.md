# 1.13: A follower's export failed once the key that vouched was revoked

**Found by** the federation tester, a model: `verify` said that no valid key of the host vouches for the author's domain.

**Cause.** A follower replaced a vouching only when a new entry needed it and it already knew that the host's key had ended.

**Fix.** `VouchingRenewal` asks for every stored vouching again as soon as the host shows a new key, and repeats with backoff. `SignerGate` keeps the one by the newer key.
It does not wait for the list, which may reach an auditor first. It also looks on each connection, which heals old stores.

**Test.** `VouchingTest.aVouchingIsRenewedThoughItsAuthorWritesNoMore`.

**Cost.** One scan of a host's vouchings for each connection, and one signature for each after a rotation.
