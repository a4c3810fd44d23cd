# An added node stopped for good on a report that was meant for its last process

**Found by** three cases of `IdentityTest`, once other changes had shifted their timing.

**Cause.** A node that is restarted on a disk from before a restore is taken back if the founders' map has it. Founders leave the map out of their regular reports to a node that had it a moment ago.
If two such reports came before any answer, `Fence` took the missing map for one without this node, and stopped it.

**Fix.** It draws that conclusion only from a report that has a map, or that answers this process. The node takes no part meanwhile, as before.
