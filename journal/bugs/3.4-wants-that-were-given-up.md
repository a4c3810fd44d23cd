# 3.4: After 4,096 stopped conversations no more history came

**Found by** the federation tester, a model, by removing the root of an author in 5,000 conversations.

**Cause.** A fetch that failed freed its want's place while the host still served it. So the follower passed the host's limit, the host dropped wants unanswered, and those held every place for good.

**Fix.** `Wants` counts a want until its answer or the connection's end, whatever becomes of its fetch. A host ends the connection of a peer that passes the limit, which also frees a follower of 0.2.0.
A relative that the second record tester read: a page of a listing took every unwritten conversation, and past 65,536 the follower would drop it. Pages now hold at most 1,024.

**Tests.** `WantsTest.aWantThatIsGivenUpKeepsItsPlaceUntilThePeerHasAnsweredIt`, `CreditTest.aPeerThatWantsTooMuchAtOnceLosesTheConnection` and `aBurstOfChangesIsListedInPagesOfBoundedSize`.

**Not tried.** Over 65,536 stopped conversations of one host fill the table of fetches.

**Cost.** None.
