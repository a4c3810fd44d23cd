# 153.3, 153.4, 155.9: A restore undid what an owner or the operator had narrowed

**Found by** three testers, all models. A group's member who had been listed as a reader could write again, a hidden history was shared, and locks and restrictions were gone, with no doubt listed.
A directory that sends only changes let a group's leaver back in. A demotion that had been repeated was listed as not repeated.

**Cause.** The restore knew a list of changes: removals, demotions of listed people, and bans. It took no row of a group. The doubt compared operations, and a contributor had been made a reader.

**Fix.** [The history is taken whole](../taking-old-data-whole.md). Where it does not fit, any control that was set is set again, as is the hiding, and a listing below the groups' role counts as a demotion.
A group's row is taken from data that is proven later, and otherwise narrowed. A member whom old data shows to have left is removed. The doubt goes by whether that subject was changed.

**Tests.** `OldDataRestoreTest.whatAnOwnerNarrowedStaysSo` and `whatTheOperatorDecidedAboutAGroupStays`, and the system cases `restore_forgets_what_an_owner_narrowed`, `resent_group_keeps_a_leaver_after_a_restore` and `doubts_say_that_a_demoted_editor_still_has_the_role`.

**What is left.** With no old data, the leaver is still a member until the directory replaces the group's list. In a history that does not fit, a control whose raise was lost too is only listed as a doubt.

**Cost.** See the design's entry.
