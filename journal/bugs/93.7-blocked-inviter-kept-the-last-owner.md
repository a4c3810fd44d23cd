# 93.7: A blocked inviter kept someone listed as the only owner

**Found by** the tester of records, a model. Bob had blocked Ann. She made him an owner and stepped down, so he stayed the owner of what he could neither see nor leave.

**Cause.** His server's departure named no heir, and a refusal counted as done.

**Fix.** `Declines` keeps its row until the host has answered. After `last_owner` it tries again with an heir, chosen as for a dismissal. The writer's id depends on the heir, so every leader makes the same delta for each. The three best heirs are tried.

A last owner who is still listed after a restore is therefore no sign of a block, and [90.2](90.2-restore-shows-what-a-block-hid.md)'s guess is gone. With it, someone who had lifted the block would now have been made to leave.

**Test.** `BlockedInvitationsTest.asTheLastOwnerHeHandsItOnAndIsToldNothing`, which failed before. Its neighbour on restores had expected him to stay listed.

**Cost.** The leader looks at such a conversation each second while the departure is held. Departures that 0.4.0 saw refused were [106.3](106.3-departures-that-0.4.0-gave-up.md). A restore from before the invitation, without the old data, shows such a conversation.
