# 87.1, 87.2: A host's fast clock misled a restored domain about invitations

**Found by** the tester of records, a model. An account read a conversation that had listed its address before it existed, and an editor deposed an owner whose account the restore had lost.

**Cause.** "Before the restore" compared the host's time with this domain's. One search also stopped at the first later entry, as if times never went back.

**Fix.** From format 5, a restored domain takes any statement of its own that is not in its outbox for a forgotten one, whatever its time. An invitation that is dated in the future waits until the copy is current. The search reads on to the end.

**Test.** `LostAccountsTest`.

**Cost.** A restored domain reads a whole history before it calls someone unknown there. An owner whose own invitation was dated after the restore is still called so.
