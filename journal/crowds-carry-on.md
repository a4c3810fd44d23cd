# Continuing a crowd

## Problem

A conversation may have 50,000 participants. Continuing one of 5,000 failed on the limit of 2,000 invitations to strangers a day. Past about 5,000 the list did not fit the first write, and the page drew a checkbox for each.

## More people than one write holds

A [successor](successors.md) stores no job: a repeat makes the same writes again, and reads the people from the first. Who remains can change between two tries.

| Option | Verdict |
|---|---|
| Read the people back from all the writes that are saved | It cannot tell who was still to come. |
| Take them from the origin's version alone | A repeat would bring in someone who has been removed since. |
| **Divide the origin's people at that version into writes of 500, and fill each with those who remain now** | Chosen. A write that is saved is skipped. The creation has a digest of the request, since it no longer has the list. |

Newcomers stay in the creation, so a mistyped address still leaves nothing behind. The crowd comes after the text, so none of them sees half a copy.

On real processes over loopback, with one node for each domain and the origin's host stopped, the call took 0.5 s for 12,000 people and 4.0 s for 47,000. Each is one run on an overloaded machine.
Nearly all of them were of one domain that was down, so that leaves out what their servers then do.

## The limit on strangers

Any reader can continue a conversation, so heirs cannot be free without bound. A crowd counts as one special guest, for whom there is room once a day. The domain's existing count carries that, with no new row or call.

| Counted | Verdict |
|---|---|
| By origin | One could invite the same crowd again and again. |
| After the creation | A second crowd would be refused with its conversation already made. |
| **Before the creation, by the successor's name** | Chosen. A refused try costs nothing more if the name is kept, which the page does. |

Each write is let past the limit by its conversation, writer and operations, and only while it is under way. A writer's id can be computed, so a socket could otherwise have slipped in other guests.
For the same reason a repeat is counted again, since a creation that looks like a first try can be written by hand.

## What a later level needs

[Groups](groups.md) came afterwards. Links and reactions did not.
Each new operation needs only a line in `Levels.toRead`. The [implied wish](keeping-order.md#who-asks-for-the-level) and the guards for older nodes go by that. `Members.outrun`, `Raising` and `Appender` still assume that there are two levels.
