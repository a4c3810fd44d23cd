# Five more answers to who takes part

Testers, which are models, found the first three. The last two were known limits.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 153.6 | News named a conversation to someone who blocks whoever added their group. | `News` had its own test, of membership and bans. | It asks `Access`. |
| 153.8 | A stranger's repeat got 403 in place of 404 once the conversation was erased. | The purge keeps refusals and deletes denials, so the write passed for a former participant's. | A write to an erased conversation is not found, before anything else. |
| 155.3 | A mention of a member of an open conversation was in none of their lists. | Lists have only joined ones. | A mention by name joins them, unless they block its author. |
| A11 | Someone who once took part could write in the role of a group that their domain had not let in. | The host counted every listed group. | It leaves out those that are stated `unknown`. |
| A14 | An editor could add a banned person by name. | Nothing checked it. | The host refuses it. |

Listing an open conversation only while its mention is unread lost: each page of an inbox would read all of an account's mentions.

A group that is not let in still counts for the moment until its domain has stated that. To close that, the author's domain would have to name `_all` and `_open` too, which earlier releases do not.

**Tests.** Four stories in `GroupsTest`, and `ErasureTest.aStrangersRepeatShowsNothingOfAnErasure`. Each failed before. The simulation's checker accepts the two new refusals.

**Cost.** The last three need format 7. News of a group's conversation reads two more rows for each member who watches.
