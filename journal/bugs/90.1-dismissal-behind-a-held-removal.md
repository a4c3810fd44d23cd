# 90.1: A dismissal behind a held removal made the removed person owner

**Found by** the tester of the fixes of access, a model. Bea removed Ann. While that was still in their domain's outbox, Bob dismissed his invitation, and Ann became the only owner.

**Cause.** The choice of an heir passed over only those who were leaving by themselves. And [the mark](81.4-dismissal-makes-a-removed-person-owner.md) was left off because a removal was held, which was taken for a wish to invite again.

**Fix.** Nobody whose removal is held is an heir, whoever made it and whatever they typed after it. Only one's own held removal takes the mark off: Bob cannot see Bea's, so his change of Ann's role had undone it too.

**Test.** Two cases in `StaleCopiesTest`, which failed before, and `dismissal_after_a_held_removal_makes_the_removed_owner.py`.

**Cost.** Such a call reads the conversation's outbox, a dismissal once for each participant.
