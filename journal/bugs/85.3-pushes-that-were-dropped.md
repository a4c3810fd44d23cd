# 85.3, 85.6 and 87.3: Three ways in which a push was dropped

**Found by** the testers of the API and of records, on 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| Someone's own later mention of everyone cancelled the push of another's. | An earlier mention was skipped for a later one, which is not told to its author. | The earlier one still goes to that author. |
| One 429 with `Retry-After: 300` ended the tries. | Each pause was limited, and not their sum. | The sum is limited, to the same eight minutes. |
| After a restore under a fast clock, nothing was pushed. | Mentions from before the domain's beginning count as told, and that beginning lay in the future. | Such a beginning is ignored. |

A host whose clock is a day slow still causes no pushes.

**Test.** `PushTest.onesOwnLaterMentionOfEveryoneCancelsNoPush`, which failed before. The others are `PushClientTest.aServiceMayAskForFiveMinutes` and `PushTest.aRestoreUnderAFastClockStopsNoLaterPush`.

**Cost.** None.
