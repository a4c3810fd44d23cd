# Answers come from committed state, and only the leader federates

## The problem

A delta crosses five unreliable hops before it is saved: client to node, node to leader, the outbox, the
relay, the host's log. Apache Wave acknowledges hop by hop, and each of its lost-data bugs sits at a
hand-over between two of them. A failover can land between any two.

## Options

**Acknowledge each hop.** Each hop needs ids, a table of outstanding requests, and a rule for what a new
leader does with the old one's table. It also doubles the socket writes, which are the scarce resource.

**No replies at all (chosen).** Each hop repeats until the *ledger* shows the effect. "Held" is read
from the outbox, "saved" from checked history, "refused" from the stored refusal. The host never sends an
acknowledgement: the pushed entry is one. A repeat is answered by the author's own server, by searching
its copy of the history from the delta's base version, so the host needs no index from
(writer, number) to version, and a repeat works after the author was removed.

What this needed: the outbox must never take a delta that is already in the history, or nothing would
clear it. The writers' last numbers live in the document, which a follower node may not have loaded, and
applying must not depend on what a node has loaded. So the command carries "writer w stood at number n
at version v" from the node that took the delta, and applying reads only the history after v. The first
sketch had the host answer repeats with a separate message that cleared the outbox; that would have
been a second way to lose a delta, and it was dropped before it was written.

## Who talks to the relay

**All three nodes, each for a third of the peers.** It spreads sealing and verifying, but adds a hop to the
leader on the way in, a commit notice on the way out, three signatures a round instead of one, and an
assignment of peers that must itself survive failures.

**The leader alone (chosen).** Everything in `host`, `follow` and `link` is then a cache that is thrown
away with the term. The argument for spreading was the cost of verifying signatures, and that is spread
anyway: see [checking-followed-history.md](checking-followed-history.md). The price is that a domain's
federation traffic is bounded by one core.
