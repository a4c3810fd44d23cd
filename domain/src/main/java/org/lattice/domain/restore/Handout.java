package org.lattice.domain.restore;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.lattice.domain.proto.WithdrawalsProto.Findings;

/** Deals one node's findings out to its shards. */
public final class Handout {
  private final List<Findings> found;
  private final Runnable logged;
  private final Set<Integer> unlogged = new HashSet<>();

  /** {@code logged} runs on the loop of the last shard to log its part. */
  public Handout(List<Findings> found, Runnable logged) {
    List<Long> ended =
        found.stream()
            .map(one -> Coverages.epochOf(one.getLog()))
            .filter(epoch -> epoch != 0)
            .distinct()
            .toList();
    // Data that is damaged, or was restored and never ran, names no epoch of its own.
    this.found =
        found.stream().map(one -> one.toBuilder().addAllEndedEpochs(ended).build()).toList();
    this.logged = logged;
    found.forEach(one -> unlogged.add(one.getShard()));
  }

  public void give(int shard, BiConsumer<List<Findings>, Runnable> taker) {
    taker.accept(found.stream().filter(one -> one.getShard() == shard).toList(), () -> done(shard));
  }

  /** For the shards in which the node has, or comes to have, no seat. */
  public void sendBy(Supplier<Courier> couriers) {
    if (!found.isEmpty()) {
      Courier courier = couriers.get();
      found.stream()
          .map(Findings::getShard)
          .distinct()
          .forEach(
              shard ->
                  give(
                      shard,
                      (its, done) -> courier.send(shard, its, () -> isUnlogged(shard), done)));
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
