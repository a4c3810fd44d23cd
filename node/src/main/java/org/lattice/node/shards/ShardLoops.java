package org.lattice.node.shards;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.lattice.document.Names;
import org.lattice.domain.Shards;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.node.http.NoCopyException;
import org.lattice.platform.Loop;
import org.lattice.replication.ReplicatedLog;

/** Runs work on a shard's loop. It is used on the root's, where its results complete. */
public record ShardLoops(Shards shards) {
  /** A loop that takes longer is reported as stuck. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  private static final String SHARD = "shard ";
  private static final String NO_COPY = "this node has no copy yet";

  /** The node's: it serves if all of its copies do. */
  public CompletableFuture<ReplicatedLog.Status> status() {
    return each(
            copy -> Map.entry(copy.shard(), copy.domain().logStatus()),
            (shard, why) -> Map.entry(shard, unknown(why)))
        .thenApply(all -> together(ImmutableMap.copyOf(all)));
  }

  /** The same, of statuses that {@link #each} has found. */
  public ReplicatedLog.Status together(Map<Integer, ReplicatedLog.Status> byShard) {
    ShardMap map = shards.map();
    if (map.member(node()) == null) {
      return unknown("this node has been removed from its domain");
    }
    if (!map.hasChanged() && !hasSeat(map.holding(0))) {
      return unknown("waiting to hear from the domain, after lattice nodes add");
    }
    String fenced = shards.fence().describe();
    if (fenced != null) {
      return unknown(fenced);
    }
    if (map.shards().stream().noneMatch(shard -> hasSeat(shard) || isServedElsewhere(shard))) {
      return unknown("no node with a copy answers");
    }
    ReplicatedLog.Status whole =
        new ReplicatedLog.Status(0, ReplicatedLog.NO_LEADER, false, true, "serving");
    for (ShardMap.Shard shard : map.shards()) {
      ReplicatedLog.Status its = byShard.get(shard.number());
      // Other nodes' copies stand in for one that is moving here.
      if (its == null
          || !hasSeat(shard)
          || (shard.move() != null && shard.move().getTo() == node())) {
        if (whole.serving() && !hasSeat(shard) && !isServedElsewhere(shard)) {
          whole = whole.idle(SHARD + shard.number() + ": no node with a copy serves it");
        }
        continue;
      }
      if (shard.number() == ShardMap.ROOT) {
        whole = its;
      } else if (whole.serving() && !its.serving()) {
        whole = whole.idle(SHARD + shard.number() + ": " + its.state());
      }
    }
    return shards.isStopping() ? whole.idle("stopping") : whole;
  }

  /** Whether a node in that state is well in itself, and idle only for some shard's sake. */
  public static boolean blamesAShard(String state) {
    return state.startsWith(SHARD);
  }

  private boolean isServedElsewhere(ShardMap.Shard shard) {
    return shard.nodes().stream().anyMatch(node -> shards.roll().seat(node, shard).getReady());
  }

  private boolean hasSeat(ShardMap.Shard shard) {
    return shard.nodes().contains(node());
  }

  private int node() {
    return shards.root().domain().settings().node();
  }

  public static ReplicatedLog.Status unknown(String why) {
    return new ReplicatedLog.Status(0, ReplicatedLog.NO_LEADER, false, false, why);
  }

  public boolean isSplit() {
    return shards.map().shards().size() > 1;
  }

  /**
   * At the shard that the map names. Without a copy here, it fails with {@link NoCopyException}.
   */
  public <T> CompletableFuture<T> holding(
      String conversation, Function<Shards.Copy, CompletableFuture<T>> work) {
    return at(shardOf(conversation), work);
  }

  /** What is no conversation's id goes to the root. */
  public int shardOf(String conversation) {
    String domain = shards.root().domain().settings().domain();
    return isSplit() && Names.isConversation(conversation)
        ? shards.map().holding(ShardKey.of(conversation, domain)).number()
        : ShardMap.ROOT;
  }

  /**
   * Looks at the root and at every shard that this node should have, in order of their numbers.
   *
   * @param lacking stands in for a shard that cannot be looked at, given its number and the reason
   */
  public <T> CompletableFuture<List<T>> each(
      Function<Shards.Copy, T> look, BiFunction<Integer, String, T> lacking) {
    List<CompletableFuture<T>> looks =
        shards.map().shards().stream()
            .filter(shard -> shard.number() == ShardMap.ROOT || hasSeat(shard))
            .map(ShardMap.Shard::number)
            .sorted()
            .map(shard -> lookAt(shard, look, why -> lacking.apply(shard, why)))
            .toList();
    return CompletableFuture.allOf(looks.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> looks.stream().map(CompletableFuture::join).toList());
  }

  private <T> CompletableFuture<T> lookAt(
      int shard, Function<Shards.Copy, T> look, Function<String, T> lacking) {
    if (shard == ShardMap.ROOT) {
      return completedFuture(shards.root()).thenApply(look);
    }
    if (shards.copy(shard) == null) {
      return completedFuture(lacking.apply(NO_COPY));
    }
    CompletableFuture<T> seen = at(shard, copy -> completedFuture(look.apply(copy)));
    if (seen.isDone()) {
      return seen;
    }
    Loop.Timer timeout =
        shards
            .root()
            .loop()
            .schedule(PATIENCE_NANOS, () -> seen.complete(lacking.apply("its thread is held up")));
    return seen.whenComplete((_, _) -> timeout.cancel());
  }

  /** Without a copy here, it fails with {@link NoCopyException}. */
  public <T> CompletableFuture<T> at(int shard, Function<Shards.Copy, CompletableFuture<T>> work) {
    Shards.Copy copy = shards.copy(shard);
    if (copy == null) {
      return failedFuture(new NoCopyException(shard));
    }
    Loop loop = copy.loop();
    Loop home = shards.root().loop();
    if (loop.equals(home)) {
      return completedFuture(copy).thenCompose(work);
    }
    return completedFuture(copy)
        .thenComposeAsync(work, loop::execute)
        .handleAsync(
            (value, failure) -> {
              if (failure != null) {
                throw failure instanceof CompletionException e
                    ? e
                    : new CompletionException(failure);
              }
              return value;
            },
            home::execute);
  }
}
