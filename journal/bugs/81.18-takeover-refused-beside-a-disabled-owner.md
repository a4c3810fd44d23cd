# 81.18: A takeover was refused although the only owner showed as disabled

**Found by** the tester of records, a model. It showed here in 24 of 180 tries.

**Cause.** Reads showed a disabled account of their own domain at once. The host goes by the statement in the history, which follows a moment later.

**Fix.** An owner shows as disabled only once that is stated. **Test.** `StaleCopiesTest`.

**Cost.** While a host is away, its followers do not show their own newly disabled owners as such.
