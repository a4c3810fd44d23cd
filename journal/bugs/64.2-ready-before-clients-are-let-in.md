# 64.2: After a restore, a node was ready up to 50 ms before it let clients in

**Found by** the whole test run. `RestoredAccessTest` got 503 for a write just after `/ready` had said yes. No release had the fault.

**Cause.** `/ready` works out afresh whether the restore's withdrawals are done. Sessions are told, by the next step of `Withdrawals`, up to 50 ms later.
That gap was harmless while each new client asked afresh too. The [gateway](../the-gateway.md) goes by what shards have told it.

**Fix.** Once the work has begun, the status stays idle until the step that tells the sessions.

**Test.** `ReadyAfterRestoreTest` connects in the very event in which the node first says that it serves. It failed before.
