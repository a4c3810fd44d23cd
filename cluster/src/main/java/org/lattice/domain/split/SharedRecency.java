package org.lattice.domain.split;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.function.Consumer;
import org.lattice.domain.call.Method;
import org.lattice.domain.lead.Leader;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.GatherProto.Recency;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Mesh;

/**
 * Keeps the shards on one scale of recency, by which inboxes sort. A new leader skips ahead, so
 * each leader keeps comparing its scale with the root's, and whichever is behind follows. No shard
 * waits for that, and no scale goes back.
 */
public final class SharedRecency implements Feature {
  /** After an election, changes in two shards may be sorted wrongly for up to two of these. */
  private static final long COMPARE_NANOS = 250 * MILLI;

  private static final Method<Recency, Recency> COMPARE =
      new Method<>(Kind.RECENCY, Recency.parser(), Recency.parser());

  private final ShardParts parts;
  private final Neighbours neighbours;
  private final Alarm next;
  private boolean leading;

  public SharedRecency(ShardParts parts, Neighbours neighbours) {
    this.parts = parts;
    this.neighbours = neighbours;
    this.next = new Alarm(parts.loop(), this::compare);
    parts.shards().calls().serve(COMPARE, this::asRoot);
  }

  @Override
  public void setLeading(boolean now) {
    if (now && !leading && parts.ledger().shard() != ShardMap.ROOT) {
      next.after(0);
    }
    leading = now;
  }

  private void compare() {
    Leader leader = parts.leadership().leader();
    if (!leading) {
      return;
    }
    next.after(COMPARE_NANOS);
    if (leader == null) {
      return;
    }
    for (int node : neighbours.map().holding(0).nodes()) {
      var _ =
          parts
              .shards()
              .calls()
              .call(() -> Mesh.address(node, ShardMap.ROOT), COMPARE, now(leader), COMPARE_NANOS)
              .thenAccept(roots -> leader.time().follow(roots.getNow()));
    }
  }

  private void asRoot(Recency others, Consumer<Recency> answers) {
    Leader leader = parts.leadership().leader();
    if (leader != null) {
      leader.time().follow(others.getNow());
      answers.accept(now(leader));
    }
  }

  private static Recency now(Leader leader) {
    return Recency.newBuilder().setNow(leader.time().now()).build();
  }
}
