# 109.1 to 109.8: What the fixes of searches, names and order left or caused

**Found by** the tester of answers, a model, who saw each script fail twice and its control pass. The causes are from reading.

| | Script | Cause | Fix |
|---|---|---|---|
| 109.1 | `search_misses_a_long_post_after_a_lull` | `BusyCopies` assumes that the first change after a lull leaves at once, but the host gathers one over 3 KiB. | Whether a change is news no longer depends on its weight. A heavy one joins the end of the backlog at once. |
| 109.2 | `search_misses_posts_after_a_restart` | `BusyCopies` is empty after a restart or a split, though the host sees no lull. | For its first 35 s a shard also asks about the account's 100 last changed conversations. |
| 109.3 | `people_misses_names_of_a_domain_that_was_away` | An answer with any name was reused for 600 s, even if a domain could not tell. | Such an answer is reused only while it is fresh. |
| 109.4 | `people_misses_a_newcomer_of_an_old_peer` | The same: 0.4.0 counts as a domain that cannot tell. | The same. |
| 109.5 | `people_misses_a_name_while_a_third_host_is_down` | `Contacts` asked only in a person's latest conversation. | If its host cannot tell, it asks in the latest of another host. |
| 109.6 | `people_stays_partial_beside_an_old_peer` | Since [99.4](99.4-searches-missed-late-names.md), each inquiry forgot that the last had given up on a silent peer. | A peer that has never answered stays given up until it does. |
| 109.7 | `steady_posts_hold_up_the_accounts_typing` | `Submitter` sends one first delta for each round trip, and editors stand in the same line. | [Its own file](109.7-held-writes-fell-behind.md) |
| 109.8 | `held_writes_swap_before_an_upgrade_is_finished` | Below format 5, the order in which writes were held is not stored. | None was tried. |

**Tests.** Two cases in `NameExchangeTest`, which failed before, and the four `people_` scripts, which now pass. For 109.1 and 109.2, three cases in `UnwatchedChangesTest`, which failed before, and their scripts. A simulated restart replays the log, which hid the bug, so a restore stands in for it there.

**Cost.** While someone searches, names are asked for more often in conversations with a domain that is away or runs an earlier release. A host sends a large first change 2 s sooner, so an import may take one more segment for each conversation. For 35 s after a start or a split, a first page takes one more look in the index, and may watch 100 quiet conversations. A host of 0.4.0 still gathers the long post.
