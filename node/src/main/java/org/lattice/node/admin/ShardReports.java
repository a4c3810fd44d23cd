package org.lattice.node.admin;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.lattice.domain.Domain;
import org.lattice.domain.Shards;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.admin.Inspector;
import org.lattice.domain.admin.SaveWaits;
import org.lattice.domain.proto.ParkingProto.Parked;
import org.lattice.domain.service.Services;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.shards.ShardLoops;

/** Asks each of a node's shards how it stands. The root's report is the first. */
final class ShardReports {
  private final ShardLoops loops;

  /** Each is made and used on its shard's loop. */
  private final Map<Integer, SaveWaits> waits = new ConcurrentHashMap<>();

  ShardReports(Shards shards) {
    this.loops = new ShardLoops(shards);
  }

  CompletableFuture<List<ShardReport>> gather() {
    return loops.each(this::report, ShardReport::lacking);
  }

  /** Also measures how long edits wait, which needs a look every second or two. */
  CompletableFuture<List<ShardReport>> look(long dueNanos) {
    return loops.each(
        copy -> {
          measureWaits(copy, dueNanos);
          return report(copy);
        },
        ShardReport::lacking);
  }

  private void measureWaits(Shards.Copy copy, long dueNanos) {
    Services services = copy.domain().services();
    if (services != null) {
      SaveWaits own = waitsOf(copy);
      long now = copy.loop().nanos();
      own.look(services.ledger(), now);
      services.sessions().eachWait(own::note);
      // While the loop was held up, edits waited unseen in their sockets.
      own.note(copy.domain().settings().domain(), Math.max(0, now - dueNanos));
    }
  }

  private ShardReport report(Shards.Copy copy) {
    Domain domain = copy.domain();
    Inspector.Status status = domain.inspector().status();
    Services services = domain.services();
    List<Doubts.Doubt> doubts =
        services == null || copy.shard() != ShardMap.ROOT || !status.log().leading()
            ? List.of()
            : Doubts.list(services.ledger().store(), "", Problems.MOST_NAMED + 1);
    return new ShardReport(
        copy.shard(),
        status,
        copy.log().figures(),
        domain.divergedConversations(),
        domain.hasOtherKeysThanLeader(),
        waitsOf(copy).longestSeconds(),
        doubts.stream().map(Doubts.Doubt::subject).toList(),
        services == null ? List.of() : services.ledger().documents().tooLarge(),
        services == null
            ? List.of()
            : services.ledger().parking().all().stream().map(Parked::getConversation).toList());
  }

  private SaveWaits waitsOf(Shards.Copy copy) {
    return waits.computeIfAbsent(copy.shard(), _ -> new SaveWaits(copy.loop().nanos()));
  }
}
