# After a scrub, two members had different documents

**Found by** a tester, which is a model.

**How it showed.** An editor set the attribute `erase.`, and a message was erased later. A node that had scrubbed and loaded the document again lacked the attribute, and others kept it, at one version and hash.

**Cause.** A salt clears `erase.RANDOM`, and its blank form clears `erase.`. Rule level 2 fixes both.

**Fix.** Nobody can set that key any more, and a successor leaves it out. Where 0.6.0 stored it, the host clears it with one more salt before the random one, so the true and the blank history agree at every version. Until the upgrade is finished such an erasure is refused, and says to clear the attribute.

The leader logs whether to clear it. Each replica could look for itself, but those of a conversation that 0.6.0 has already erased from may disagree, and would then order different versions. Having salts change no attribute would have changed level 2.

Copies that differ already stay so until someone clears the attribute. The host may no longer have it, and so cannot tell.

**Tests.** `SaltKeyTest`, which failed before, and `erasure_beside_the_salts_key`, on data that 0.6.0 writes.

**Cost.** Format 7. That attribute is lost at the first erasure of a message.
