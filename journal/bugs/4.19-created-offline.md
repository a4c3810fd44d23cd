# 4.19: A conversation that was created offline was not found after a restart

**Found by** the clients tester. Java had the same fault.

**Cause.** The `Open` went ahead of the stored delta that creates the conversation.

**Fix.** Both libraries ask only once that delta has its answer.

**Wrong guess.** The first fix set `create` on the `Open`. Seed 127 of the simulation then showed an empty conversation that stayed open for ever, after its creation was refused.

**Tests.** `client.test.ts`: "opens a conversation only once its stored deltas have created it". `SavingTest.aConversationThatWasCreatedOfflineIsFoundAfterARestart`.

**Cost.** One round trip, in that case only.
