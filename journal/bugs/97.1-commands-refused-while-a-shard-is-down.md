# 97.1: While one shard was down, no command worked

**Found by** the tester of the upgrade, a model. With two nodes of another shard dead, `accounts disable`, `export` and `nodes add` all said that no node was serving.

**Cause.** The fix of 82.5 made a node ready only while every shard serves. The commands took that for "can take a command", and for "keeps its copies".

**Fix.** If no node is ready, a command goes to one whose root serves. `may-stop` and `replace-node` look at the copies that a sibling shares with this node.
The worst relative was `restore`, which took such a domain for stopped. It now refuses while any copy serves.

Two of the tester's leads were true too. `finish-upgrade` claimed success through a sibling of 0.4.0, and a URL that led to another node showed a dead one as serving.

**Tests.** `PartlyServingTest`, whose five stories failed before, and `commands_are_refused_while_another_shard_is_down.py`.

**Cost.** None. `disable` still exits 1 while a shard cannot confirm it, and takes effect in the others.
