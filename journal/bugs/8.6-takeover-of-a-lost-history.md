# 8.6: After a restore, a client carried on as a writer of the lost history

**Found by** the second clients tester.

**Cause.** A takeover compared its base's version, never its hash.

**Fix.** `Takeover.fits` compares the hash. Deltas that do not fit wait for their refusal, and new typing has its own writer.

**Tests.** `placement.test.ts`: "typing from a history that a restore has lost".

**Cost.** None.
