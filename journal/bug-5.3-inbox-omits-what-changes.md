# The inbox left out conversations that changed while it was listed

**Found** by the record tester, an independent model, with no fault, within one page and across pages.

**Cause.** The walk went down a live order, and a change moves a conversation up past it.

**Fix.** A page takes its next 1,024 places at one moment. The cursor carries the log index at which the walk began, and the walk ends with all that changed since, in order of id.
A bound on recency would not do: a late entry of another host moves its conversation only part of the way up.

**Test.** `InboxTruthTest.aWalkThroughAnyNodesMeetsTheConversationsThatChangeMeanwhile` and `aWalkMeetsAFollowedConversationWhoseLateChangeMovesItOnlyPartOfTheWay`.

**Cost.** A conversation that changes during a walk may come twice. A last page passes once over the inbox's places in memory.
