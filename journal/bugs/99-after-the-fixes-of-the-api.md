# 99.1 to 99.6: What the fixes of the API left or caused

**Found by** the tester of the API, a model, who saw each script fail and its control pass. The causes are from reading.

| | Script | Cause | Fix |
|---|---|---|---|
| 99.1 | `refused_removal_makes_a_reader_owner` | Since [90.1](90.1-dismissal-behind-a-held-removal.md), nobody with a held removal was an heir, even if the host would refuse it. | Only a removal that its author's role allows counts. `RoleMarks` looks only at the author's own, and is unchanged. |
| 99.2 | `repeated_files_name_ends_nodes` | Since [83.6](83.6-searches-missed-names.md), a search spelt out a file's name at each item that differed from the last in any attribute. | Each name is spelt out once in a piece of a message. |
| 99.3 | `second_restore_lets_a_blocked_inviter_in` | [90.2](90.2-restore-shows-what-a-block-hid.md) compared blocks' whole rows, but a restore appends a fate. | Comparing only their times was not enough. [Fixed later](99.3-second-restore-let-invitations-in.md). |
| 99.4 | `people_misses_a_newcomers_name` | `NameExchange` reuses an answer for 600 s, whoever has joined. | [Fixed](99.4-searches-missed-late-names.md). |
| 99.5 | `people_misses_names_when_several_ask` | A request's second of patience runs while it is queued, and a timeout counts as complete. | The same. |
| 99.6 | `uploads_at_once_pass_a_split_domains_quota` | Uploads that overlap at different shards do not count each other. | [Fixed](99.6-uploads-at-once-passed-a-quota.md). |

**Tests.** One new test each in `StaleCopiesTest` and `SearchTest`. They pass, but for lack of time none was run without its fix. No script was rerun.

**Cost.** A quoted phrase that spans a file's name and the words beside it is found only at that name's first place in the piece.

**Left.** Names that all differ are still all spelt out. Each must then be sent and adds to the document's weight, but folding can make six characters of each byte. A held removal is judged by the roles in the copy, without other held changes.
