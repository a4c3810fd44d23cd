# 83.6: Searches missed parts of names, people, and files' names

**Found by** the testers of public reports, of the screens and of gateways, all models.

| How it showed | Cause | Fix |
|---|---|---|
| `lopez` did not find `carol.lopez`. | An account with no display name had no words in the index. | It has them, unless its name is one word. |
| `neil` did not find O’Neil. By reading, nor would 太郎 find 山田太郎. | Each was one word. | A name is also indexed from each apostrophe and each Chinese character on. |
| Other domains' names were found in only 20 conversations. | `Contacts` asked about no more, since a peer drops requests past 64 at once. It also kept only 1,000 people, where the manual promises 5,000. | It asks about all, 20 at a time, and keeps all. The leader paces its requests to each peer. |
| `invoice` did not find `invoice-4711.pdf`. | A file is one character, and its name an attribute. | A search reads the name in its place. |

Names that 0.4.0 stored are completed by the root's leader after `finish-upgrade` (`NameIndexer`). It stores no mark of being done, which a restore or an override could outdate: each process that leads looks once, and logs only what is missing.
New rows are written before that too, since 0.4.0 reads them alike. It would leave some behind at a renaming, so a search now judges each row's account before the row counts towards its limit.

**Wrong guess.** The first version wrote no words for a new account, which was taken for an unchanged one with no display name.

**Tests.** `FindingPeopleTest`, `InboxTest.searchFindsTheNamesOfPresentFiles`, and `people_misses_names_past_twenty_conversations` among the system tests.

**Cost.** Each node makes its search index again after the upgrade, and after going back. An account such as `carol.lopez` has two more rows. The first search for people can stay `partial` for a second or two.
