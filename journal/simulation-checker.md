# What the simulation's checker listens to

## Problem

The checker must hold the one true history without trusting a server, judge every event, and cost
little: 100,000 seeds at more than half a CPU-second each would not be run often.

## Options

| Option | Verdict |
|---|---|
| Only what clients are sent | Not built. Versions that no client has open leave holes, and it cannot see a removed *domain* receive history. |
| Compare every node's state after each event | Not built. A seed has about 40,000 events and 260 deltas, and reading a node's cache changes what it evicts. |
| Hear each version that a node applies, and each client message | Chosen. State changes only there, so this is a check after every event at the cost of one for each change. |

The first host node to apply a version defines it, but only with a delta that a client sent and that
the checker's own document accepts. The first 3,000 seeds took 796 CPU-seconds on a shared AMD EPYC,
0.27 each. Signatures stayed real.

## Wrong guesses

- **That a refusal needs no judging**, since it loses nothing. With the planted bug "a restored host
  takes edits before its followers report", no seed had failed when the run was stopped after three minutes. Clients' deltas name a
  base that the restored host lacks, so it refuses them before it can fork. With each refusal repeated on the
  checker's document, and a backup taken at the start of every run, seed 13 caught it.
- **That the checker would be right at once.** Its first 19 failures were its own: a refusal is reported
  before earlier versions of the same log entry; a host keeps a conversation that its own users have
  all left; a first delta may remove its author.
- **That random runs would find everything.** Two of the three bugs below came from stories, one of them written
  after reading the code. 3,000 seeds had passed over the first.
- **That every planted bug is a bug.** Without the ledger's skip of entries that a book already holds,
  1,000 seeds passed. Orders and appends ignore repeats anyway. The patch was dropped, and the miss is
  in the docs.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A restored host waited only for the members that its backup knew. One that had joined later held the only copy of the tail, and version 2 was given out twice. | A story | Wait for every peer. One absent peer now holds up all hosted conversations until the operator overrides: time, instead of a wrong answer. |
| A follower waited for ever for signer info. One leader had signed a push with a key that was replaced before its siblings used it. | Seed 1185 of the first 3,000 | After four waits, drop the segment and pull it again. Logging each own key before its first use would still fail if that entry died with its leader. |
| After three hours of silence on both sides, the first keystroke waited for the next probe, up to 22 s away. | A story | The first thing to send after a lull probes at once. |

## Hours

An idle federation still sends heartbeats, so a seed with a long outage runs about two million events.
One seed in 100 has one. Pausing every process would have made hours free, but no backoff timer would
have fired in them.
