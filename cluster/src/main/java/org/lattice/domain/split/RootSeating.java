package org.lattice.domain.split;

import org.jspecify.annotations.Nullable;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;

/**
 * The entry that gives away a seat of the root may be committed with the old holder's help, if the
 * others have stalled and taken it back. So it travels alone: nothing else can then be left on only
 * one of the seats that remain. See journal/moving-seats.md.
 */
final class RootSeating implements Leadership.Listener {
  private final Leadership leadership;
  private final Neighbours node;
  private @Nullable ShardMap applied;

  RootSeating(Leadership leadership, Neighbours node) {
    this.leadership = leadership;
    this.node = node;
    leadership.listen(this);
  }

  /** It is dropped if this node does not lead, or hears the old holder again first. */
  void propose(Command seating) {
    Leader leader = leadership.leader();
    if (leader == null) {
      return;
    }
    Rounds rounds = leader.rounds();
    rounds.holdWhile(() -> true);
    rounds.afterProposed(
        () -> {
          if (node.seats().vacancy() != null) {
            leader.writeAlone(seating);
          }
          rounds.afterProposed(() -> rounds.holdWhile(this::mayHearOldHolder));
        });
  }

  void applied(ShardMap map) {
    applied = map;
  }

  @Override
  public void leading(Leader leader) {
    leader.rounds().holdWhile(this::mayHearOldHolder);
  }

  private boolean mayHearOldHolder() {
    return applied != null
        && applied.holding(0).isIn(Move.Stage.SEATED)
        && !applied.holding(0).nodes().equals(node.seats().nodes())
        && !ShardMap.isNewer(node.map().stamp(), applied.stamp());
  }
}
