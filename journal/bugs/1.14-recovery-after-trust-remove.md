# 1.14: A restore stalled on history by a domain that the host no longer trusts

**Found by** the tester of leads, a model. After `trust remove` of one author's domain, a restore waited for ever on an honest follower, and `end-recovery` then lost everyone's later posts.

**Cause.** `Screening` judged a recovered segment's authors by today's roots, though the host's own signed head covers the entries.

**Fix.** Only the head's key is judged by time and trust. An author's signature must verify, under a key that leads to a trusted or removed root, or any key if the host has no root for that domain.
While recovering, the leader keeps signer info that it does not trust. That also covers a missing root, a replaced root and a backdated revocation.

**Test.** `RestoreAfterDistrustTest`, whose four cases failed before.

**Not chosen.** Skipping authors' signatures: the hash chain does not cover them, so any follower could have swapped one for junk and stopped every newcomer.

**Cost.** A dishonest follower can still do that for a domain that the host has no root for, or with a revoked key in hand. A head of our own under a backdated revocation still stalls, since a thief's looks the same. The peer's last offence names the conversation.
