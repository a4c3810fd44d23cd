# 128: What the fixes of leavers and blocks missed (open)

**Found by** the tester of those fixes, a model, too late for another fix and its tester. No code was tried. Each script is a known issue.

| Bug | How it shows | Cause, by the tester's reading | Script |
|---|---|---|---|
| 128.1 | Someone whom 0.4.0 deactivated signs on to a new account once their record goes to a newcomer. | `Provisioning.putAccount` notes only the next record's id. | `leaver_of_the_last_release_signs_on_once_replaced` |
| 128.2 | If a new issuer has new subjects, a deactivation misses the account to which a link had been moved. | That account is found by its subject alone. | `moved_link_after_a_change_of_issuer` |
| 128.4 | A lifted block removes a reader, if an earlier restore's folder is there and the emptied node was started once, or the restore is repeated. | `WithdrawalsFile` then no longer sees that later data was lost. | `started_empty_node_lets_a_lifted_block_remove_a_reader` |

128.3 is fixed [with 122.1](122.1-deactivation-misses-a-link-at-an-earlier-issuer.md). 128.5, a returning user's linked account that stays disabled, is now that fix's stated cost.
