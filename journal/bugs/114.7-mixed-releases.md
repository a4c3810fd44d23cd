# 114.7, 114.3: A node trusted a sibling of 0.4.0 to do what only 0.5.0 does

**Found by** the tester of upgrades, a model, in a grown domain whose added node was upgraded first.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 114.7 | An outsider who knew a file's digest got it, by naming its conversation as the origin of her own. | The fix of [95.2](95.2-restored-successor-lacked-its-origins-files.md) left the check of such a claim to the origin's shard, and 0.4.0 ignored it. | A claimed origin counts only from format 5. |
| 114.3 | `finish-upgrade` said that it was done. | The call was passed on to a root of 0.4.0, whose own newest format was active. | The node that is asked refuses while a seat of the root is older. `status` also goes by unlike releases. |

**Tests.** `old_node_gives_a_file_to_an_outsider.py` and `finish_upgrade_succeeds_beside_old_nodes.py`, which the tester saw fail.

**Cost.** A restored successor gets its origin's files only once the upgrade is finished.
