# Rule levels

## Problem

Followers repeat every check of the host, and 0.5.0 cannot be changed. Deletes by a server, settings and groups all need rules that it would refuse, or syntax that it cannot parse.
One segment that it cannot parse costs the rest of that packet and restarts the link. One such delta drops a whole submission. One in a log entry stops a 0.5.0 sibling for good.

## Where a domain declares its level

| Option | Verdict |
|---|---|
| In a packet, once on a connection, as `keeps_order` is | Packets arrive in any order, so silence would mean "old" or "not yet". A want that overtook the declaration would be answered with a head before the raise, and the follower would stop the conversation as lost. |
| With `subscribe` | The same race, and a host sends watched history before any subscription. |
| **In every frame's header** | Chosen. It costs 3 bytes a frame, is known when the connection begins, and reaches hosted shards with the event that announces it. A change ends the connection, which every user of a link handles already. |

A follower keeps its level with its position in each host's log. A position from a lower level is worth nothing, so each upgrade costs one full listing from each host.

## A wish that waits, or one that is answered

The first design kept `rules-wanted` in the document until every member could follow. A task at the leader then submitted the raise, and the host refused its own raise if the domains had changed meanwhile.
Working it out showed what it needed:

- An index from each domain to the conversations that wait for it, and a way to find wishes that were saved under 0.5.0.
- A stored flag for an owner's choice to go on without a laggard, since an editor could have planted that attribute earlier.
- A new question to the host, so that people of other domains could learn who is in the way. History cannot tell them: at level 1 the host may state only what 0.5.0 accepts.

**Chosen: the wish is granted or refused as it is ordered.** The raise is the next version of the same log entry, so no invitation can come between. The refusal names the domains, and already travels, signed, to every client.
All three mechanisms went. The price is that nobody is called back when the laggard upgrades, and whoever needs the level asks again.

A host at level 1 would save the wish and do nothing, so the writer's own server refuses it in that case. Random runs showed it doing that during a recovery, in a conversation that turned out to be raised already. After a restore it now waits for the host's history.

## What a laggard gets

| Option | Verdict |
|---|---|
| History up to the version before the raise, and that as the head | Its people would see a live conversation that never moves. |
| The same, with the true head | 0.5.0 would say "catching up" for ever, and hold its position in the host's log back. |
| **The raise too** | Chosen. 0.5.0 refuses it, and stops that one conversation, which it can do for any length of time. A node of 0.6.0 does the same until the upgrade is finished, so that it can still go back. |

The first version answered a laggard's wants with the raise as the head. Three of 105 random runs with wishes then failed alike: a follower had been restored to a backup from before its upgrade,
and told a client that held later versions that its history had diverged. Answers were given the true head, which was a mistake: see below.

A domain that first came after the raise gets nothing, or its operator would see a stopped conversation that none of its people is in.
The raise's version and those latecomers are kept with the conversation's members, so a keystroke pays one comparison for each recipient.

## Where the level is kept

An attribute that nobody can plant, such as `!rules`, would have needed no new field in `Content`. But it would count against the 64 attributes, and successors would copy it.
The raise clears the wish as it sets `rules`, so it always fits, and a program that mirrors attributes stays right. A saved document has a new format only above level 1.

## Traps that were closed

- Any user could have submitted the new standing, and so made an older host drop their domain's submissions. In a user's delta it is malformed, as it was.
- A dishonest peer could have sent it to a domain in the middle of its upgrade, whose leader would have logged it for a 0.5.0 sibling. Submissions and segments are checked against the domain's own level.
- A host that 0.5.0 restored, and that is upgraded during its recovery, would have taken its own raise back while an old sibling refused it.

## What a raise takes

One run over HTTP and loopback, with a host of three nodes and a follower of one, on eight cores that other work kept full. Each figure is the median and the longest, in ms, until the write was saved.

| Participants | Conversations | Written at | Any other attribute | A wish that is granted |
|---|---|---|---|---|
| 2 | 30 | The host | 23, 76 | 28, 116 |
| 2 | 30 | The follower | 24, 66 | 27, 52 |
| 4,000 | 6 | The host | 13, 20 | 44, 68 |
| 4,000 | 6 | The follower | 51, 59 | 62, 90 |

The host walks the participants twice, once in a conversation's life. A wish that is refused walks them once.

## Left out

- An operator cannot want a level for all hosted conversations. Nothing needs that yet.
- The web app has no control for a wish, since level 2 offers a person nothing yet. A feature that needs the level makes the wish, and shows the refusal.
- A laggard that has written cannot be called `outdated`, or a host could depose its owners. So only the owner who left it behind has been told.
- No delta of a user needs level 2 yet. The first that does must be refused by its own server below that level, and be held back from a host that has gone back.

## 503 in place of 404

`levels_beside_the_last_release` was wrong now and then. The old domain answered 503 for over a minute, in place of 404, for the conversation that it had been left out of.
A stranger's 404 waits until no copy of that host may be behind. There were two causes, and each hid the other.

**A raise that nobody reads is stored unchecked, and the true head made that copy behind for ever.** The first fix had `Auditor` check such a raise at once. A restart could miss it, and 0.5.0 could not be given it:
once the second cause was gone, the case failed in two of three runs on a busy machine, both times on 0.5.0. So the host names the raise as the head again, and that part of `Auditor` is deleted.
The restored follower is mended where it went wrong: it calls a client's history diverged only once it has *checked* all that the host names, and a raise fails that check.
A follower that has gone back to 0.5.0 itself can still say so, in the moment before it has fetched the raise. Its client keeps its unsaved text.

**A stopped copy fetched its raise again and again.** Each time it became its host's `LatestChange`. A stopped one can show nothing about a rollback, so the follower compared everything, and began the link anew 5 s later, by when the raise had come again.
It needed the raise to be the latest change at a restart, which in the case depended on whether a position had been stored in the last second. `Appender` now leaves a raise at which the copy is stopped.
0.5.0 goes round the same circle, which showed in one of eleven further runs, and ends it at the host's next change. A host cannot stop that: the want for a raise that was cut is the same as the want for one that was lost.
So while the old domain runs 0.5.0, the case answers each 503 with a change elsewhere, and must then get 404. This release gets no such help. It was then right in twelve of twelve runs, two at a time on eight overloaded cores.
A host whose latest change breaks a rule can keep that circle going too, for as long as someone reads that conversation. It harms only the copies of that host.

`LevelsTest.aCopyThatIsLeftBehindKeepsNoOtherInDoubt` tells both stories.

## The checker had been weakened

| It excused | Now |
|---|---|
| Any domain's stop at a raise | Only that of one that has been at level 1 |
| Any refusal of a wish, and any standing `outdated` | Each domain that is named has been at level 1, or, in a refusal, has not been heard. |
| A latecomer's denials, for ever | Only `NOT_FOUND`, and only if its domain was at level 1 after the client asked |
| `DIVERGED`, after any restore of a latecomer | Never |
| A file that the product's own rule kept from a reader | The domain's earliest reader is asked, and must get any file that the text has had since they came. |

Seed 774 had passed only for the fourth, and was a wrong answer. A latecomer that is restored to before its upgrade hears from the host what a stranger would, and took the conversation for lost.
It cannot tell the two apart, so until its upgrade is finished again it lets such a client wait. The seed has since come to tell another story, so `LevelsTest.aClientOutlastsItsDomainsReturnToBeforeTheUpgrade` keeps this one.
