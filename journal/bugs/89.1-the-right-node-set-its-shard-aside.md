# 89.1: Two wrong folders made the right node set its shard aside

**Found by** the tester of the fix for [80.1](80.1-left-behind-folders.md), which caused it.

**How it showed.** Two founders started with folders from before a restore, and were then emptied. The third moved the only true copy of a shard to `left-behind`.

**Cause.** Their maps had overruled its own, for the life of its process. Its root then served, and counted as a serving root of the *map's* origin.

**Fix.** A root counts only if its store has the map's origin. A node whose own root serves takes that root's map back.

**Test.** `two_wrong_folders_cost_the_right_node_its_shard.py`. Wrong folders of a grown domain, whose map gives the right node no seat, have not been tried.
