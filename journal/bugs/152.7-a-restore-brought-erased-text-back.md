# 152.7: A restore brought back erased text that old data showed

**Found by** three testers, all models.

| How it showed | Cause |
|---|---|
| After a crash, the message was back | The old log was replayed only for rows, unconditional closings, and conversations whose participants changed. |
| One that was erased, written in, and erased again | Any earlier erasure of a message counted as the repeat. |
| Within a minute of the erasure | The list came from the plan, which follows the mark. |
| At a second restore | The oldest folder's list won. |
| A member that joined after the backup was never told, and owners got 404 | Only the erasure was carried, without its members and owners. |
| A hold that was placed later kept the backup's copy | Nothing said that the text had been dropped. |

**Fix.** The whole log is replayed, and [the history returns with its marks](../taking-old-data-whole.md). For one that does not fit, the list comes from the marks themselves, lists are joined, and a message counts as back unless it is erased through that version.
`KEPT_BEFORE` carries the members, the owners, and what had been dropped.

**Tests.** `OldDataRestoreTest`, and the system cases `restore_brings_back_an_erased_message`, `second_restore_brings_back_an_erased_message`, `restore_after_a_crash_brings_back_an_erased_message`, `restored_host_forgets_who_must_erase` and `owner_loses_the_report_of_an_erasure_in_a_restore`.

**Cost.** See the design's entry.
