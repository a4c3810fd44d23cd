# Two creations of one name

## The problem

One account created the same name twelve times at once, under different keys. Eight calls answered 201, and their texts and participants
ended in one conversation. To a document, the owner's second creation is a valid delta on version 0. The simulation had done this for
100,000 seeds, and its checker took the merge for correct.

## Options

| Option | Why not |
|---|---|
| Refuse it in the document | Histories that already hold such a merge would no longer replay. |
| A flag on new log commands, which makes nodes refuse it | During an upgrade, a node that ignores the flag would apply what its siblings refuse. |
| Give the first message an id taken from the name | A repeat across the upgrade would be a different delta, and a creation need not have a message. |
| Answer 409 if the saved version is not 1 | The text would be merged all the same. |
| **The leader logs a refusal instead of the delta** | |

Every release applies a logged refusal in the same way, and stored histories keep their meaning. The leader lets one creator into the log at a time and drops
the rivals meanwhile, since the first may itself be refused.

One trap: a writer could send two different first deltas, so that the refusal of one follows the other into the log. Refusals are stored at once,
ahead of their book, so a restarted node would then skip a delta that its siblings had applied. A node therefore ignores a refusal of a number
that its own document already holds.

The simulation's checker failed 23 of 86 seeds, because it knew no reason for the new refusal. It now accepts that one reason, and fails a history that is created twice.

## The first fix had a race

It left a stranger's creation to the document, so as to answer `not_participant` as before. In one seed of 104,000 she was made an owner while it was on its way, and
it merged. The leader now refuses every second creation, whoever sends it. That tells a stranger only what any attempt at a name must.
