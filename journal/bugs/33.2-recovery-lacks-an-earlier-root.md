# 33.2: A recovery that lacked an author's earlier root named the wrong cause

**Found by** a model that followed a lead, in the simulation.

**How it showed.** The restored host trusted an author's domain, but only under a later root, and had not removed the earlier one. The recovery waited, and `lattice status` blamed "an expired or revoked key". Nothing led to the remedy, so `end-recovery` would have lost the later posts.

**Cause.** `Screening` takes such a key for an impostor's, and gave the message of an ended one.

**Fix.** The message names the domain, and says to add its earlier root. The recovery then goes on by itself.

**Not chosen.** Going on without the root. The hash chain does not cover authors' signatures, so the host cannot tell this one from one that the follower made under a root of its own, which would stop every other follower ([1.14](1.14-recovery-after-trust-remove.md)).

**Test.** `RestoreAfterDistrustTest.aRecoveryThatLacksAnAuthorsEarlierRootSaysSoAndGoesOnOnceItIsAdded`, which failed before.

**Cost.** None. The recovery still waits for the operator.

## The wait (open)

**Tried.** Without `Screening`'s check the recovery ends by itself. That was not kept, since any follower could then replace an author's signature for good.

**Why nothing else works.** An earlier root that the host has lost, and one that the follower made, are both just a key that names the domain, and the host's head covers neither.
The backup cannot tell them apart, since the root may have been added after it. Only the author's domain could, which may be down, and could then spoil its own signatures in the same way. The wait costs time, and loses nothing.

**Test.** `RestoreAfterDistrustTest.aRecoveryNeedsNoEarlierRootOfAnAuthor`, expected to fail.
