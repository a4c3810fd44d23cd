# 153.5: a successor that was refused for a group was made all the same

**Found by** a tester (a model).

**How it showed.** A successor with a misspelt or forbidden group got 403 or 422, but the copy existed, and its new people read it. Successors also put any number of conversations into every inbox, past the 20 a day for `_all`.

**Cause.** No creation can name a group, so groups come in the last write, and only that write was judged. It was marked like a crowd's, whose invitations are not counted again, but nothing had counted them before.

**Fix.** Before the first write, `InheritedGroups` checks who may add each group, and the 32 of a domain. It counts them against the caller's limit, once for each successor, also when a repeat resumes: anyone can write a creation that looks like a first try.

An operator who withdraws a group while the copy is being written can still have its last write refused.

**Test.** `InvitationLimitTest.aSuccessorsGroupsCountAndARefusedOneMakesNoCopy`.

**Cost.** A successor's groups now count as invitations, as the guide always said.
