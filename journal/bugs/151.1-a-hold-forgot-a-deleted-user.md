# A hold forgot the groups of a deleted user

**Found by** two testers, which are models, on real processes. One of them also found that discovery left out a partner's person who took part through a group (155.6).

**How it showed.** Bob wrote as a member of a directory's group, and was put under a hold. The directory then deleted his user. The hold was still listed, and the domain dropped the conversation when it was erased. `discover` and `erase-messages` skipped it, and exited 0.

**Cause.** Past membership was derived from today's directory. A leaver's spare row is keyed by the user's id, and a deletion clears that id from the account.

**Fix.** `PastMembers` answers the operator's three questions, and nothing else asks it. From format 7 each joining writes a row for the account and the group, which stays for good. Earlier joinings get theirs just before the account forgets its id. For a partner's person every group of their domain counts, since only that domain knows its members.

Deletions before format 7 left no such rows. But the index by `externalId` has the user's id in its key, and a deleted row leaves its spare, while the account remembers the `externalId` with which it left. That links them exactly, also if they were made again. An account without one that looks deleted, or was enabled again, counts as a member of every group of the directory.

| Option that lost | Why |
|---|---|
| Widening `wasMember` | It also decides what a stranger is told. |
| Counting whoever has written there | It misses readers. |
| A sweep after the upgrade | The time before it needs the same fallback. |
| Counting every account that was ever disabled | Discovery would give nearly every leaver all groups' conversations. |

One case stays unknown: someone without an `externalId` whom 0.6.0 deleted, and whom the operator then linked to a new user.

**Tests.** `PastMembersTest`, whose twelve stories all failed before, and the system cases `hold_on_a_deleted_member_of_a_group_keeps_nothing` and `discover_misses_a_partners_person_in_a_group`.

**Cost.** Format 7, and one more row in every shard for each joining. Holds and discovery may cover too much where the past is unknown.
