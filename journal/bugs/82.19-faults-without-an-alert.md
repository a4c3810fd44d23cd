# 82.19: Four faults raised no alert

**Found by** the rollout tester: an expired intermediate certificate, an unusable `scim.secret`, edits held for a retired partner, and keys that missed a node without a copy.

**Cause.** Only a chain's first date was read. Secrets were read only by the calls that they guard. A retirement passed for the operator's own block. Keys were compared only between a shard's copies.

**Fix.** The earliest date of the chain counts. `SecretWatch` reads the admin, metrics, SCIM and sign-on secrets every 2 s. Edits that are held for a retired domain are a problem that names the directory, until the operator blocks that domain; a retirement that holds nothing up is none. Each node reports its keys' digest to the others, and compares it with the root's leader's.

**Test.** `NodeKeysTest.warnsBeforeAnIntermediateCertificateExpires`, `unusable_scim_secret_is_no_problem.py`, `retired_partner_is_no_problem.py` and `missed_keys_on_a_fourth_node_raise_no_alert.py`.

**Cost.** A new field in nodes' reports, which 0.4.0 ignores. A chain with an expired certificate that clients do not need is reported too.
