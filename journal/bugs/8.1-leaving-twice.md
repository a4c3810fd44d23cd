# 8.1: One `leave` was applied twice

**Found by** the second clients tester. A paused node woke, and removed someone who had been invited again.

**Cause.** `HttpApi` repeats a call on each node, and `leave` had no `Idempotency-Key`.

**Fix.** Each call of `leave` has one key for all its tries.

**Tests.** `http-api.test.ts`.

**Cost.** None.
