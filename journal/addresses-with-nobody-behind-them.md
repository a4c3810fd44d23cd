# Addresses with nobody behind them

## The problem

Any well-formed address became a participant under "Saved". Whoever later got a mistyped name read the conversation, and an
owner could hand it to a typo and leave. Only an address's own domain knows whether it has an account, and a viewer on a
third domain may have no link to that one.

## How members learn it

| Option | Why not |
|---|---|
| Ask the domain before inviting | Invitations would wait for a domain that is down, and an account disabled later is missed. It needs a new message between domains. |
| The domain removes the typo | The inviter sees a name vanish, with no cause. A disabled owner's removal needs a new rule anyway. |
| An attribute of the conversation | There are 64, any editor can forge one, and stored histories may already hold the key. |
| A field of `Content` | Every client's content hash would depend on it. |
| **A delta by `_server@domain` with a new operation** | |

It travels through the outbox, the host and the history, so it is signed, repeated and durable with no new transport. No
version of the rules was needed: under the old syntax that author and that operation are malformed, so no stored entry holds
one, and every changed rule depends on a standing having been stated. A takeover is then an ordinary `set_participant` that followers check.

The host's word is limited to `undelivered`, for a domain that has never written in the conversation. Without that limit a host could
depose any owner. It can still depose one whose whole domain has only read; that domain sees the statement and takes it back, but a takeover
in between stands.

The leader compares what is stated with what is true and submits the difference, rather than sending an event. A statement can be stale when it
lands (held while the host was down, and the account invited again since), so its landing queues another comparison. The queue is a table of the store,
emptied through the log.

Disabling an account states that only where it is an owner. Each statement is a version and moves its conversation to the top of inboxes.

Earlier data gets one sweep. The first version decided on that as the store opened. A real upgrade from 0.1.0 then missed a disabled owner, whose
invitation was still only in the log, so now the first leader decides.

From the call that invites an unknown account until a read shows `unknown` took 0.03 to 0.11 s, in nine tries on `./lattice up`.

## Who has access

An invitation counts if the account's creation has a lower log index. Rows outside a conversation reach the store at once, and so may be ahead
of the log after a restart: "does the account exist now?" gives different answers on replay, while comparing two indexes does not. A stored set of barred
addresses would have missed the typos made under 0.1.0. With indexes, their rows read as 0, so an old account keeps everything and a new one gets nothing.

The price is that a restore loses accounts made since the backup, and their owners must be invited again.

A keystroke pays one look-up in a hash set. It is needed because a socket can submit without opening.

## The load tool

Its guests had no accounts. One for each typist on each domain would be 3.8 million in `federation.json`, more than the scenario's own, so it draws the
actions ahead and creates the guests that will be invited.

## Leaving

A row saying "dismissed" would have needed its own rules for a refusal and for a new invitation. The outbox already holds the departure, durably and on
every node, until the host answers, so the inbox and the access check look there.

## Private replies

The parent's host must not learn of a reply, so it cannot vouch for one, and the reply's host may be the outsider's own. So the reader's server judges:
all the reply's participants and authors must be in the parent. Authors count because an outsider can write, hand over and leave. Documents do not keep
past participants, so a reply becomes an ordinary conversation when one of its people leaves the parent.
