# 48.1: A forged removal took a conversation out of the inbox for good

**Found by** a model that followed a lead, in the simulation.

**How it showed.** A host sent a removal with a wrong signature, and then a good history. The person could read on, but their inbox no longer listed the conversation.

**Cause.** A copy's list of this domain's participants follows history before it is checked. The cut after a failed check left that list as it was.

**Fix.** A cut lists again those whom the cut versions removed (`Application.listRemovedAgain`).

**Not chosen.** Working the list out exactly, which reads the whole history while a log entry is applied. One name too many is only a hint, since the checked document decides.

**Test.** `DishonestHostTest.aForgedRemovalThatIsCutLeavesTheConversationInTheInbox`, which failed before.

**Cost.** A cut reads the versions that it drops once more.
