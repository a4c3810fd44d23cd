# Three times for an entry

## The problem

An entry had one time, the host's clock, kept from going back. It did three jobs: it was shown, inboxes sorted by it,
and keys were judged at it. A clock that was a day ahead for one keystroke dated the next day's messages wrong and
pinned the conversation to the top of every inbox. One that was ten years ahead was worse, and silent: keys are judged
at the earlier of that time and now, so the history verified until its keys expired, and never again.

The jobs want different things, so each now has its own time.

## The time shown

The host's wall clock, which may go back. Nothing else depends on it.

## The time for keys

It may not go back, or a host with a stolen, revoked key could date new entries before the revocation. So it must not
run ahead either.

| Option | Why not |
|---|---|
| The least time of this and all later entries | One early entry appended by the host lowers it for the whole history. |
| Cap it at the expiry of the host's key | Still up to two years ahead, past other authors' keys and any revocation. |
| Believe a clock that has been steady for an hour | A clock that is wrong for two hours does the same damage. |
| Follow the monotonic clock alone | Falls behind by all the time spent down, for good. A host that has not imported a revocation would then pass the thief's entries to followers that have. |
| **Follow the monotonic clock, drift by 1/64 towards the wall clock, and jump to it when another domain's agrees** | |

It is ahead by at most two minutes and 1/64 of the time that the clock was wrong. Keys have five minutes of grace, so
three wrong hours change nothing at all. The entry holds it only when it differs from the time shown, so an ordinary
keystroke is not a byte longer, and entries from before read under the same rule with no version flag.

A clock that goes *back* had two relatives of the same fault. The host took a key that had ended, for an entry whose key
time was after that end; and it chose its own retired key to sign stored blocks. Both now ask the steady clock.

What remains: two domains whose clocks are wrong alike confirm each other, and a node's very first start has only its own
key's validity to check its clock against.

## The time for inboxes

The first attempt was the order of the domain's own log, which needs no clock. It failed an existing test at once: 300
conversations made 10 ms apart arrive out of order over a link with 10 ms of jitter, and a catch-up after an outage
arrives in any order. Clamping the host's time to our own clock handles a host that is ahead, but one that is behind
sinks, and our own clock may be the wrong one.

So every packet carries its sender's clock, for 8 bytes, and an entry is placed by its *age* on that clock, on a scale
of the leader's that only counts up. A constant error on either side cancels. The scale's high mark is logged at most
once a minute, and only while something changes.

What remains: an entry that waits out an outage, during which its host's clock also jumps, is placed between its
conversation's last place and the top.

## Checked by

`WrongClockTest`, and the random simulation, where one seed in three sets clocks wrong by up to thirty years under keys
that last two, and every seed ends by auditing each domain's exports five years on. Its first 400 seeds had 15 failures,
all in the harness: a restart set a simulated clock right, so the correction made it wrong for good, and the audit did
not ask again after a read uncovered a damaged row.

## An empty disk

A node with no stored key time believed its wall clock, if its own key was valid then. We thought that this was only a first start.
Three of 100,000 seeds showed that it is also any node that lost its store. With its clock years ahead it led, and stamped entries that never verified again.
It now starts from its key's first day, until a peer's clock agrees with its own. So a domain that has never heard a peer keeps an early key time.
The other option was to document the limit, which fixes nothing.
