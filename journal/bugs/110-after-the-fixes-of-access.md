# 110.1 to 110.8: What the fixes of access left or caused

**Found by** a tester who was asked to break the fixes of [101](101.1-blocks-and-heirs.md), [102](102.1-calls-that-waited.md) and U10.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 110.1, 110.4 | After a restore, a lifted block still removed a reader, if a clock had been put right or the relay was slow. | The host's clock was measured at the review, over that link. | A block that old data shows as lifted spares ten minutes more. |
| 110.1, 110.8 | After a restore under a fast clock, a block removed a reader, or did nothing when it was put again. | The first fix took any block for standing while the restore was dated in the future. | That rule is gone. A block that is made or renewed after a restore notes since when it stands. |
| 110.2 | A reader could not take over if the last owner was `unknown`. | Only a disabling led to a review. | Any absence does. |
| 110.3 | A group that was made while a shard was down stayed empty. | It waited for every shard between its row and its members. | It waits once, at the end. |

**Tests.** The tester's scripts, which it saw fail. `WentBackTest.aGroupOutlastsARootThatWentBack` now makes both steps of a group's write, as SCIM does.

**What remains.** A clock that was wrong by over ten minutes, and has been put right, can still cause 110.1. These have scripts that are expected to fail, and we had no time to attempt them:

| Bug | What happens | Cause |
|---|---|---|
| 110.5 | If only a lagging node's old data survives, a lifted block removes a reader. | Nothing records when that data ended. |
| 110.6 | Someone who was deleted before sign-on was set up, or deactivated without `externalId`, can sign on. | The index by `externalId` has neither. |
| 110.7 | An old copy in `left-behind` removes someone who was added again. | It is old data of another history, which can only take access away. |
