package org.lattice.domain.split;

import static org.lattice.domain.schedule.Nanos.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.members.Contents;
import org.lattice.domain.members.OwnMap;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.ShardProto.Member;
import org.lattice.domain.proto.ShardProto.NodeReport;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.proto.ShardProto.Stamp;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;

/** The map as a row of the root, where all of its changes are made. */
public final class MapLog implements Feature, Ledger.Listener {
  private static final Set<ByteString> KEYS =
      Set.of(Stored.wrap(Keys.SHARDS.of()), Stored.wrap(Keys.EPOCH.of()));

  private final ShardParts parts;
  private final Ledger ledger;
  private final Neighbours node;

  private final Loop lasting;
  private final RootSeating seating;
  private final List<Runnable> listeners = new ArrayList<>();

  /** Shared, so that a caller has its answer before a listener begins a fork. */
  private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);

  private Shards lastApplied = Shards.getDefaultInstance();

  /** {@code lasting} outlasts a fork, which the change that asks for it must not fail on. */
  public MapLog(ShardParts parts, Neighbours node, Loop lasting) {
    this.lasting = lasting;
    this.seating = new RootSeating(parts.leadership(), node);
    this.parts = parts;
    this.ledger = parts.ledger();
    this.node = node;
  }

  @Override
  public void open() {
    if (isRoot()) {
      tellNode();
    }
    node.holds(ledger.keys());
  }

  private void tellNode() {
    ShardMap map = map();
    lastApplied = map.row();
    seating.applied(map);
    node.mapped(map);
  }

  public boolean isRoot() {
    return ledger.shard() == ShardMap.ROOT;
  }

  /** For after each change, once this node goes by it. */
  public void listen(Runnable listener) {
    listeners.add(listener);
  }

  /** As it has been applied. */
  public ShardMap map() {
    return Contents.map(ledger.store(), ledger.appliedIndex(), node.map());
  }

  /** Whether this node goes by the map as it has been applied, or by a later one. */
  boolean isSaved() {
    return !ShardMap.isNewer(map().stamp(), node.map().stamp());
  }

  /** Whether this node has heard of a later map, which the root has lost or has yet to apply. */
  public boolean isBehind() {
    Stamp heard = node.map().stamp();
    Stamp stored = map().stamp();
    return heard.getOrigin() == stored.getOrigin() && ShardMap.isNewer(heard, stored);
  }

  /** Logs the applied map again, {@link #outranking} all others. */
  public CompletableFuture<Boolean> outrank() {
    ShardMap again = outranking(map());
    return written(again, parts.leadership().attempt(command(again)));
  }

  /** Logs the later map. */
  public CompletableFuture<Boolean> catchUp() {
    return written(node.map(), parts.leadership().attempt(command(node.map())));
  }

  /**
   * Logs a map that was made of {@link #map} in this turn. Completes with false if another change
   * came first.
   */
  public CompletableFuture<Boolean> change(ShardMap next) {

    if (isBehind() || !OwnMap.isNamed(next.stamp())) {
      return CompletableFuture.completedFuture(false);
    }
    ShardMap renewed = renewed(next);
    return written(
        renewed,
        !next.holding(0).nodes().equals(map().holding(0).nodes())
            ? parts.leadership().attempt(command(renewed), seating::propose)
            : parts.leadership().attempt(command(renewed)));
  }

  /** With the stamp that follows that of {@link #map}. */
  public ShardMap renewed(ShardMap next) {
    Stamp now = map().stamp();
    return next.stamped(now.toBuilder().setVersion(now.getVersion() + 1));
  }

  /**
   * With a stamp above those of the history that a root has lost. Its era would not do, since that
   * history may have had later ones.
   */
  public ShardMap outranking(ShardMap next) {
    long millis = Math.max(latestMusterMillis(map()) + 1, parts.loop().wallMillis());
    return next.stamped(renewed(next).stamp().toBuilder().setMusteredMs(millis));
  }

  /**
   * For the root's leader. Its own muster was the last, so one with a later time is of a history
   * that it has given up, and went by a faster clock.
   */
  public boolean isOutrankedByLostHistory(ShardMap stored) {
    long own = stored.stamp().getMusteredMs();
    return own != 0 && latestMusterMillis(stored) > own;
  }

  private long latestMusterMillis(ShardMap stored) {
    Stream<Stamp> reported =
        stored.members().stream()
            .flatMap(member -> Stream.ofNullable(node.roll().report(member.getNode())))
            .map(NodeReport::getStamp);
    return Stream.concat(reported, Stream.of(node.map().stamp()))
        .filter(stamp -> stamp.getOrigin() == stored.stamp().getOrigin())
        .mapToLong(Stamp::getMusteredMs)
        .reduce(stored.stamp().getMusteredMs(), Math::max);
  }

  /** A folder that a restore or an override has left behind must not pass for a new shard's. */
  int unusedNumber() {
    Set<Integer> used = new HashSet<>(node.otherShards());
    map().shards().forEach(shard -> used.add(shard.number()));
    for (Member member : map().members()) {
      NodeReport report = node.roll().report(member.getNode());
      if (report != null) {
        report.getCopiesList().forEach(copy -> used.add(copy.getShard()));
      }
    }
    return Collections.max(used) + 1;
  }

  /** Changes the map as it is after a barrier, again if need be, and completes with the result. */
  public CompletableFuture<ShardMap> changeLatest(UnaryOperator<ShardMap> how) {
    return parts
        .calls()
        .read(() -> true)
        .thenCompose(
            _ -> {
              if (isBehind()) {
                throw new UnavailableException("this node has yet to apply the latest map");
              }
              ShardMap next = how.apply(map());
              return change(next)
                  .thenCompose(
                      done -> done ? CompletableFuture.completedFuture(next) : changeLatest(how));
            });
  }

  @Override
  public void applied(Command command) {
    if (isRoot()
        && command.getRows().getRowsList().stream().map(Row::getKey).anyMatch(KEYS::contains)) {
      tellNode();
      var _ = onceNodeHas(map()).thenRun(() -> listeners.forEach(parts.loop()::execute));
    }
  }

  /** It has no effect if another change comes first. */
  public Command command(ShardMap next) {
    byte[] key = Keys.SHARDS.of();
    byte[] now = ledger.store().get(key);
    return Stored.write(Stored.put(key, next.bytes())).toBuilder()
        .addExpected(now == null ? Stored.delete(key) : Stored.put(key, Stored.wrap(now)))
        .build();
  }

  private CompletableFuture<Boolean> written(ShardMap next, CompletableFuture<Boolean> attempt) {
    return attempt
        .exceptionallyCompose(
            _ -> lastApplied.equals(next.row()) ? CompletableFuture.completedFuture(true) : attempt)
        .thenCompose(done -> done ? onceNodeHas(next) : CompletableFuture.completedFuture(false));
  }

  /** So that the caller sees its change. The node has to write its file first. */
  private CompletableFuture<Boolean> onceNodeHas(ShardMap logged) {
    if (!ShardMap.isNewer(logged.stamp(), node.map().stamp())) {
      return CompletableFuture.completedFuture(true);
    }
    if (pause.isDone()) {
      pause = new CompletableFuture<>();
      lasting.schedule(MILLI, () -> pause.complete(null));
    }
    return pause.thenCompose(_ -> onceNodeHas(logged));
  }
}
