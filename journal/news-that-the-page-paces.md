# News that the page paces

## The problem

`inbox_changed` named a conversation and nothing else, once a second while anyone typed. For each, the page loaded its list of 40, its unread ones, its held and its refused
text, and the open conversation's private replies. One muted and archived conversation that got a letter a second cost an idle page 910 kB in 102 calls in 30 s.
A reader also sent a read mark every 1.5 s, as an HTTP call and a command in the log, and each came back as news. Every visible tab asked for its profile every two minutes, which is after the node has closed its
connection, so each was a TLS handshake. `--like-browsers` did none of this, so no run had shown it. At 150,000 pages it would have been some 400,000 calls a second (estimated from those gaps).

## Options

| Option | Outcome |
|---|---|
| Push each account its new entry | An entry needs the checked document and a count for that account. That is work for every participant at every change, also in followed conversations that nobody has open. Not built. |
| The shard slows down its news of each busy conversation | It needs no state for an account. But a gateway that changes copies could miss the last news, programs want every change, and someone who has just read would wait. Not built. |
| Once until the read mark moves | The snippet, the count and the order would stand still for as long as a conversation is unread. Not built. |
| **Once until the page asks again** | Chosen. Only the page knows whether it is hidden, lists that conversation, or has it open. The gateway keeps one bit for each, and the places in the log mean what they did. |

News has five kinds. Only `changed` is held back, and a mention is `personal`, so the page can stop listening to a conversation and still be called.
`held` used to come for each keystroke of a followed conversation, to its typist. It now comes only for an edit that is still held a second later.

The page loads one entry, after gaps that double from 1 to 30 s, and puts it in place by `recency`. It makes the open conversation's entry from the document.
Anything that one entry cannot settle, such as one that has gone, loads the list as before. So does a node of 0.5.0.

Read marks between a visit's first and last go with the cursor. A message of their own would have needed a new kind between gateway and shard, at which a copy of 0.5.0 throws.
Their gaps double from 1.5 to 30 s. One that news does not confirm in 15 s is repeated as a call.

After a reconnect a page must load four lists. A crowded node's clients now spread that over four times the crowd's share of an idle promise, up to 32 s. Now they do so only if
[their news cannot be resumed](what-a-page-costs.md#news-that-goes-on-at-another-node).

## What a page sends now

Counted in Chromium by `traffic.test.ts`, which `PageTest` mirrors for the imitation. Typing is 25 keys in 5 s.

| Step | HTTP calls |
|---|---|
| Loads, and opens a conversation | About 11 |
| Reads typing, types or idles | None, but for names, at gaps that grow from 3 s to 10 minutes |
| Another conversation is typed in | 3 or 4 entries |
| That one is muted and archived | 1 entry, however long it goes on |
| Reconnects | None, or an entry for each conversation that is changing |

Writing the two tests found one drift at once: the imitation went on asking to hear again after a reconnect.

## Left as it was

A shard still makes one notice for each watching participant of each changed conversation in each second, and the gateway drops most. The imitation's accounts take part only in what they have open, so
runs do not show what many unopened conversations would cost there.

## Tests that changed

`failed-loads.test.ts` now refuses `/entry` as well as the list, since the page asks for that first, and one case of `invitations.test.ts` falsifies both. `read-marks.test.ts` makes the failing mark a visit's first, since later ones are no calls, and for that reason `standing.test.ts` asks the server whether the earlier mark has come. `inbox_freezes_when_a_node_is_lost_mid_answer.mjs` cuts an entry in place of the list.
