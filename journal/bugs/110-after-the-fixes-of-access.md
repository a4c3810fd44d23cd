# 110.1 to 110.8: What the fixes of access left or caused

**Found by** a tester who was asked to break the fixes of [101](101.1-blocks-and-heirs.md), [102](102.1-calls-that-waited.md) and U10.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 110.1, 110.4 | After a restore, a lifted block still removed a reader, if a clock had been put right or the relay was slow. | The host's clock was measured at the review, over that link. | A block that old data shows as lifted spares ten minutes more. |
| 110.1, 110.8 | After a restore under a fast clock, a block removed a reader, or did nothing when it was put again. | The first fix took any block for standing while the restore was dated in the future. | That rule is gone. A block that is made or renewed after a restore notes since when it stands. |
| 110.2 | A reader could not take over if the last owner was `unknown`. | Only a disabling led to a review. | Any absence does. |
| 110.3 | A group that was made while a shard was down stayed empty. | It waited for every shard between its row and its members. | It waits once, at the end. |

**Tests.** The tester's scripts, which it saw fail. `WentBackTest.aGroupOutlastsARootThatWentBack` now makes both steps of a group's write, as SCIM does.

**What remains.** A clock that was wrong by over ten minutes, and has been put right, can still cause 110.1.

[110.5](110.5-lagging-data-vouched-for-a-block.md), [110.6](110.6-leaver-from-before-sign-on.md) and [110.7](110.7-missed-data-undid-later-access.md) were fixed later.
