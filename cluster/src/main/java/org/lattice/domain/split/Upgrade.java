package org.lattice.domain.split;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.schedule.Nanos.SECOND;
import static org.lattice.domain.shard.ShardMap.ROOT;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Formats;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap.Shard;
import org.lattice.platform.Alarm;

/**
 * Raises the {@linkplain Ledger#format active format}, once every node can read the newest. One
 * that goes back just then stops at the first entry or note of that format, having applied none.
 *
 * <p>The root decides, and the other shards follow it. A root that has gone back to an old disk
 * follows them.
 */
public final class Upgrade implements Feature {
  private static final Method<Nothing, Formats> FORMATS =
      new Method<>(Kind.FORMATS, Nothing.parser(), Formats.parser());
  private static final long PATIENCE_NANOS = 3 * SECOND;
  private static final long SHARDS_PATIENCE_NANOS = 6 * SECOND;

  private final ShardParts parts;
  private final Ledger ledger;
  private final Neighbours node;
  private final Alarm comparison;

  public Upgrade(ShardParts parts, Neighbours node) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.node = node;
    this.comparison = new Alarm(parts.loop(), this::compare);
    parts.leadership().calls().serve(FORMATS, (_, answers) -> answers.accept(own()));
    parts.shards().calls().serve(FORMATS, (_, answers) -> answers.accept(own()));
  }

  @Override
  public void setLeading(boolean leading) {
    if (leading && !isFinished() && !ledger.isBlank()) {
      comparison.within(0);
    } else {
      comparison.cancel();
    }
  }

  /**
   * At the root. Completes with the nodes that did not say that they run this release or a later
   * one. Unless there are any, the upgrade is finished in every shard.
   */
  public CompletableFuture<List<Integer>> finish() {
    return unready()
        .thenCompose(
            unready ->
                unready.isEmpty()
                    ? raise().thenCompose(_ -> awaitShards()).thenApply(_ -> unready)
                    : completedFuture(unready));
  }

  private boolean isFinished() {
    return ledger.format() == Stored.FORMAT;
  }

  private Formats own() {
    return Formats.newBuilder()
        .setNewest(Stored.FORMAT)
        .setActive(ledger.format())
        .setSetup(Epochs.setup(ledger.store()))
        .build();
  }

  private CompletableFuture<List<Integer>> unready() {
    if (isFinished()) {
      return completedFuture(List.of());
    }
    Map<Integer, CompletableFuture<Integer>> newest = new TreeMap<>();
    node.map()
        .members()
        .forEach(member -> newest.put(member.getNode(), newestAt(member.getNode())));
    return CompletableFuture.allOf(newest.values().toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                newest.entrySet().stream()
                    .filter(told -> told.getValue().join() < Stored.FORMAT)
                    .map(Map.Entry::getKey)
                    .toList());
  }

  /** 0 if it is silent. The root's seats are asked, since none reports beside release 0.3.0. */
  private CompletableFuture<Integer> newestAt(int member) {
    int seat = node.map().holding(0).nodes().indexOf(member);
    if (seat < 0) {
      NodeReport report = node.roll().report(member);
      return completedFuture(report == null ? 0 : report.getNewestFormat());
    }
    return parts
        .leadership()
        .calls()
        .call(() -> seat, FORMATS, Nothing.getDefaultInstance(), PATIENCE_NANOS)
        .handle((formats, failure) -> failure == null ? formats.getNewest() : 0);
  }

  private CompletableFuture<Void> raise() {
    if (isFinished()) {
      return completedFuture(null);
    }
    Command raise = Stored.write(List.of()).toBuilder().setRaisedFormat(Stored.FORMAT).build();
    return parts
        .leadership()
        .request(raise)
        .thenRun(
            () -> {
              if (!isFinished()) {
                throw new UnavailableException("the leader now runs an earlier release");
              }
            });
  }

  private CompletableFuture<Void> awaitShards() {
    return CompletableFuture.allOf(
        counterparts().stream()
            .map(shard -> whenFinished(shard, SHARDS_PATIENCE_NANOS))
            .toArray(CompletableFuture[]::new));
  }

  private void compare() {
    if (!isFinished()) {
      comparison.after(SECOND);
      for (int shard : counterparts()) {
        var _ = whenFinished(shard, SECOND).thenCompose(_ -> raise());
      }
    }
  }

  private List<Integer> counterparts() {
    return ledger.shard() != ROOT
        ? List.of(ROOT)
        : node.map().shards().stream().map(Shard::number).filter(shard -> shard != ROOT).toList();
  }

  private CompletableFuture<Void> whenFinished(int shard, long patienceNanos) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    String late = "shard " + shard + " will finish the upgrade by itself, once it serves";
    parts
        .loop()
        .schedule(
            patienceNanos, () -> result.completeExceptionally(new UnavailableException(late)));
    parts
        .shards()
        .calls()
        .ask(
            parts.shards().anyCopyOf(shard),
            FORMATS,
            Nothing.getDefaultInstance(),
            () -> !result.isDone(),
            its -> {
              // A copy that a restore has left behind says nothing about today's nodes.
              if (its.getActive() >= Stored.FORMAT && its.getSetup() == own().getSetup()) {
                result.complete(null);
              }
            });
    return result;
  }
}
