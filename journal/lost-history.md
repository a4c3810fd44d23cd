# When a host has lost history

## The problem

A restored host gets its newer history back from its followers. Two holes were left, and the docs
stated both as caveats. Stories in the simulation reproduced them before any change.

- The host asked only the peers in its backup. A domain that it met later was not awaited, the host gave
  out version 2 again, and that follower was forked with no override by anyone. The random runs never
  saw this, because all their domains met before the first backup.
- After an override, a follower noticed only a branch longer than its own copy. With a shorter one, an
  equal one, or none, it said "in step".

## Whom to wait for

| Option | Verdict |
|---|---|
| The backup's peers, and whom they name | A domain that shares conversations only with the host is named by nobody. |
| The backup's peers, and others for a set time | A timer decides whether saved edits are lost. |
| Every trusted domain | Chosen. Only those can hold history, and the list lives outside the backup. |

The price: a trusted domain that is down, or was never set up, holds up edits until the operator runs
`end-recovery`. `status` names it. That is a delay with a remedy, in place of a silent loss.

The leader drops silent links to domains that share nothing, after a minute, which would have ended the
asking. Awaited domains are now exempt. In one random run of four the domains now start as strangers,
and with the old rule planted, seed 94 fails.

## How a follower notices

The first idea was a hash in each line of a new epoch's listing. It misses a conversation that the host
no longer has, or in which it no longer counts the follower, since those are not listed. So the follower
walks its own conversations and asks about each, with the ordinary pull. A hash is sent only when asked
for, so pushes and backfills are unchanged.

A host that has a strict prefix of our copy has signed nothing in conflict, so that is no fork. It is an
ordinary stop, which lifts if the host gets the versions back. During a recovery that state is normal,
and the host says so in its answer.

We considered letting a late follower hand its tail back when nobody has edited since. The host may have
refused deltas in that tail meanwhile, and a refusal is final, so we did not.

`proceed-without` on old disks loses history too, and kept its epoch, so followers had no cue to look.
The epoch now includes the log's era, which that command raises.

The survey has not been timed on a large domain. It asks about 256 conversations in each round trip.

## A deposed leader has lost nothing

One seed in about 100,000 stopped an honest host's conversation for having "lost the versions after 0". The answer came
from a leader that had been cut off and did not know it yet. An answer with less than the asker holds now waits for a
commit, which such a leader never gets. Retrying at the follower would only have made it rarer.

The same run had one failure that was the checker's. A client reopened a conversation just as its first view was being
closed for a removal. The notice was true of that view, and was judged against the second open.

The next 59,400 seeds had one more, which lost nothing but needed an operator. Just after a restore, damage to a node's
newest state record made it fall back to the one from before its rebuild. It then won an election, and entered the era
with its old origin, so the next start of all three found "different restores". It now takes its siblings' origin.
