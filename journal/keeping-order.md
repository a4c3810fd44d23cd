# Contributors, locks and restrictions

## Problem

In a trial of 0.5.0, another company's editor rewrote an incident's pinned status, removed a third company's responder, added an outsider and mentioned everyone. The only other role could not speak at all.

## Who asks for the level

These are the first deltas of users that release 0.5.0 cannot parse, so the conversation must be raised before one is ordered.

| Option | Verdict |
|---|---|
| Each client wishes, waits for the raise, and then writes | The same two steps in the page, both libraries and the HTTP API, which would need a second key for each write, and an answer for a wish that is only held. |
| A wish and the control in one delta, with the raise after it | A domain that is left behind gets history up to the raise, and could not parse that. |
| **A delta that needs the level implies the wish, and the host raises first** | Chosen. No client knows of it. The refusal that names old domains, and the simulation's checks of it, are those of a stated wish. |

The host tries the delta before it raises, so one that is refused for another reason leaves the level alone. That costs a second check, once in a conversation's life.
Someone whom that delta invites comes after the raise. So their domain need not have been heard yet, or every first invitation of a new partner as a contributor would have been refused as too old.

Three paths could have carried such a delta to a node of 0.5.0:

| Path | Now |
|---|---|
| The writer's own log, before its upgrade is finished. Even a refused delta is logged, to keep its text. | It is refused without that. Its client still has it. |
| A submission to an old host, which would drop everyone's deltas in it | The writer's domain refuses it unless the host is known to be new. |
| The same, for one that was held before the host went back by a backup | It waits in the outbox. |

## No conversation begins at level 2

That would have let a creation have contributors, and made successors trivial. But a host that goes back to 0.5.0 by a backup learns from the raise that its recovery must wait.
Of a conversation with no readable version it would learn nothing, and lose it. So a creation with a control is refused, with advice.
A successor wishes in its creation, lists contributors there as readers after a mark, and gives them their role and the controls in its second write. The mark lets a repeat tell who they were.

## What a control is

| Option | Verdict |
|---|---|
| Any attribute whose key starts with `!`, up to 4,096 | With values of 8 KiB that is 32 MiB, and each operation on an attribute copies them all. |
| **Five known keys, the value `1`, up to 1,024** | Chosen. A later level can add keys, and nobody can have set them. |
| `!title` and `!summary` hold values that override the plain ones | Every reader of a title would have had to know. As flags, they leave inboxes, search, pushes and exports as they were. |

They are kept with the other attributes, so content, checkpoints, snapshots and leaps have no new field. They sort first, so one byte says whether there are any.
A lock is sought by walking them. This is the thread's CPU time to order one editor's keystroke, over three warm runs of 50,000 on an overloaded machine:

| Level 1 | Level 2 | With 4 locks | With 1,024 |
|---|---|---|---|
| 0.9–1.0 µs | 0.8–0.9 µs | 1.1 µs | 9.0–9.2 µs |

A set of locked ids would flatten that, and would have to follow each change of attributes within a delta. It is not worth it until someone locks hundreds.

`!everyone` goes by who is an owner when the inbox is read, not when the mention was made. Followed history is noted before it is checked, so no document is at hand then. It also lets an owner silence a flood afterwards.

## Known gaps

- While a host is away, a successor leaves out someone whose removal by an editor is held, even if `!invite` will have it refused.
- A restored host repeats a lost removal in the name of one of its own users. Under `!invite` that takes an owner of its own.
- An open page still points the way to a mention of everyone that alerted nobody.
