# 82.20: `directory join` ignored the trust store that it asked for

**Found by** the rollout tester. Following the error's advice gave the same error.

**Cause.** The launcher read `LATTICE_JAVA_OPTS` only for nodes and relays.

**Fix.** `directory` gets that variable's `-D` options, and so the proxy too. The heap's sizes are left out. No other command fetches from outside the domain.

**Test.** `LauncherTest.theDirectoryCommandTakesTheNodesPropertiesButNotTheirHeap`.

**Cost.** None.
