# 4.23: `resend` after reconnecting doubled text, and a failed write stopped a writer

**Found by** the clients tester.

**Cause.** A leap made for the old writer was applied after a takeover, as in 4.12. A rejected `written()` had no handler, so its delta waited for ever.

**Fix.** A leap applies only to the writer that its `Open` named. A failed write releases its delta, and a store that throws interrupts nothing. Each delta now waits for its own write: an earlier one used to release it before it was durable.

**Tests.** `placement.test.ts`: "a leap that was made for the writer before a takeover", "a write that the store fails" and "a delta waits for its own write".

**Cost.** None.
