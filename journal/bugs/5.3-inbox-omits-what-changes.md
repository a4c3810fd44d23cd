# The inbox left out conversations that changed while it was listed

**Found** by the record tester, an independent model, with no fault, within one page and across pages.

**Cause.** The walk went down a live order, and a change moves a conversation up past it.

**Fix.** A page takes its next 1,024 places at one moment. The cursor carries the log index at which the walk began, and the walk ends with all that changed since, in order of id.
A bound on recency would not do: a late entry of another host moves its conversation only part of the way up.

**What failed first.** That end also gave those that had been listed before they changed, and the record tester's `inbox_once` caught it. No stored state says where a conversation stood at an earlier index, and a cursor cannot hold 200,000 ids.
So each node tells its siblings what a page held, and the cursor names that page (`GivenPages`). A node that has lost a page, as in a restart, can repeat a conversation that changed, but cannot omit one.

**Test.** `InboxTruthTest.aWalkThroughAnyNodesMeetsTheConversationsThatChangeMeanwhile`, `aPageThatIsAskedForAgainIsTheSame` and `aWalkMeetsAFollowedConversationWhoseLateChangeMovesItOnlyPartOfTheWay`.

**Cost.** A page with a `next` sends each sibling 8 bytes for each entry, and a node keeps up to about 8 MiB of them. A last page passes once over the inbox's places in memory.
