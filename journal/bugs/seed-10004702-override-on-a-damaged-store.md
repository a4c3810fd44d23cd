# Seed 10004702: no leader after an override whose only store was damaged

**Found by** the random simulation. Two minutes after all three of the root's seats were back, it had no leader.

**Cause.** The operator went on without one seat. Of the other two, one was empty and one had damage that nothing had read yet.
That one won the election and entered the new era. Giving its store to the empty seat then showed the damage.
It now asked for a store of the new era, and there was none. The excused node came back with a sound store, of the era before.

**Fix.** A node whose log has only opened terms in its era also takes a store of the era in which it last wrote, from a sibling that has said that it is in that era (`Need.termsFor`).
It keeps its log if that continues the store, and is marked as lacking.

| Guess or option | Verdict |
|---|---|
| Both old roots were damaged | Wrong. One was empty, so it could not vouch for anything. |
| Give up the log once one sibling's reaches its commits | No. Its last entries may have been committed with the node that is now empty. |
| Enter the era only with its first commit | No. An empty follower needs a store of that era before it can acknowledge anything. |

**Test.** `OperatorSlipTest.theLostNodeRepairsAnOverrideWhoseOnlyStoreTurnsOutToBeDamaged`.

**Cost.** None outside a rebuild. No message or file changes.
