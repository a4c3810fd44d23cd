# 86.5: An operator's export was called live without asking the host

**Found by** the backup tester. It said `live` at version 2, though 3 had been saved.

**Cause.** The host was asked in the name of the first local address, which did nothing if that one was barred or leaving. With no local address, or at a node that did not serve, nothing was asked either.

**Fix.** It asks in the name of someone who takes part. Where it cannot ask, the state is `unconfirmed` in place of `live`.

**Test.** `export_says_live_without_asking_the_host.py`.

**Cost.** The admin API's export has one more state.
