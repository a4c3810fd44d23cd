# 150.2 to 150.4: too large for an entry or a frame

**Found by** a tester (a model) that fed 0.6.0 input at its limits.

**How it showed.** 2,000 Chinese display names in one call ended the leader, and each repeat ended the next. So did erasing a conversation with 27,000 long owners. The report of an erasure names every domain that ever took part: with 65,000 it ended the leader that sent it to a sibling, and with 22,000 it stopped all traffic to the partner that had asked.

**Cause.** Three limits were each enforced by the layer below the one that could do something about them. `Replica.propose` and `MeshPart.send` threw on the leader's loop, outside any call. `RelayClient` dropped a frame that the link had already numbered, so the link sent it for ever, and all later packets waited for it.

**Fix.** Two halves, since a guard alone would leave the conversation unerasable.

| What | Now |
|---|---|
| A call's command over 6 MiB | `Leadership` refuses it, with 400. The margin lets another shard log its copy of the rows. |
| Any other command over 8 MiB | `Rounds` loses it and logs that. One over 2 MiB gets a round of its own. |
| A message between nodes over 16 MiB | Lost and logged, as `Siblings` allows for any. |
| A packet over 4 MiB | Gets no number. The connection starts again, which its users already handle. |
| A list of names | Checked whole, and saved in halves if it must be. |
| An erasure's owners | At most 2,000 are stored: whoever asked, the host's own, and then those of domains that it federates with. |
| A report | Names 1,000 domains, those that the host has heard from first, and counts the rest. It ends its packet if it is large. |
| A page of the operator's list of erasures | Ends at 4 MiB. |
| An account's ended tokens | Swept 10,000 at a time. |

The simulation treats each of the three losses as a failure, so no seed can pass by one.

**Options that lost.** Deriving the owners as the entry is applied would load the document on every node, and leave a row of 16 MB that each receipt rewrites. Throwing from `Rounds.add` would have needed a catch in each of its callers. Running a lost command's callback would have told some of them that it was applied.

**Tests.** `OversizedTest`, and `TcpSiblingsTest.aLongerMessageIsLostAndEndsNothing`.

**Cost.** One comparison for each command and packet. Owners past the 2,000th see no report once the conversation is erased. A list of names that is saved in parts can be left half saved by a 503, and a repeat finishes it.
