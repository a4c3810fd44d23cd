package org.lattice.domain.restore;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.lattice.domain.proto.WithdrawalsProto.Findings;

/** Deals one node's findings out to its shards. */
public final class Handout {
  private final List<Findings> found;
  private final Spool spool;
  private final Runnable logged;
  private final Set<Integer> unlogged = new HashSet<>();

  /** One shard's. {@code logged} runs once the node needs them no longer. */
  public record Part(List<Findings> found, Spool spool, Runnable logged) {}

  /** {@code logged} runs on the loop of the last shard to log its part. */
  public Handout(List<Findings> found, Spool spool, Runnable logged) {
    List<Long> ended =
        found.stream()
            .map(one -> Coverages.epochOf(one.getLog()))
            .filter(epoch -> epoch != 0)
            .distinct()
            .toList();
    // Data that is damaged, or was restored and never ran, names no epoch of its own.
    this.found =
        found.stream().map(one -> one.toBuilder().addAllEndedEpochs(ended).build()).toList();
    this.spool = spool;
    this.logged = logged;
    found.forEach(one -> unlogged.add(one.getShard()));
  }

  public Part partOf(int shard) {
    List<Findings> its = found.stream().filter(one -> one.getShard() == shard).toList();
    return new Part(its, spool, () -> done(shard));
  }

  /** For the shards in which the node has, or comes to have, no seat. */
  public void sendBy(Supplier<Courier> couriers) {
    if (!found.isEmpty()) {
      Courier courier = couriers.get();
      found.stream()
          .map(Findings::getShard)
          .distinct()
          .forEach(shard -> courier.send(shard, partOf(shard), () -> isUnlogged(shard)));
    }
  }

  private synchronized boolean isUnlogged(int shard) {
    return unlogged.contains(shard);
  }

  private synchronized void done(int shard) {
    if (unlogged.remove(shard) && unlogged.isEmpty()) {
      logged.run();
    }
  }
}
