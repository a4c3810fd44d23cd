package org.lattice.domain.muster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.lattice.domain.muster.Repairs.PATIENCE_NANOS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.account.Doubts;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.domain.proto.MusterProto.Mustered;
import org.lattice.domain.proto.MusterProto.Ruling;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.ShardParts;
import org.lattice.domain.split.SharedAccounts;
import org.lattice.platform.Loop;
import org.lattice.platform.Store;
import org.lattice.replication.ReplicatedLog;

/**
 * Another shard's side of a muster. It keeps telling the root what it holds, and so also finds out
 * when the root has gone back, or has gone on without it.
 */
final class Claimant implements Muster.Side {
  private static final int DOUBTS_PER_CLAIM = 1000;

  private final ShardParts parts;
  private final Ledger ledger;
  private final Store store;
  private final ReplicatedLog log;
  private final Neighbours node;
  private final NodeCalls calls;
  private boolean foreign;

  Claimant(ShardParts parts, ReplicatedLog log, Neighbours node) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.store = ledger.store();
    this.log = log;
    this.node = node;
    this.calls = parts.shards().calls();
  }

  @Override
  public String describeWait() {
    return foreign || Epochs.mustered(store).getDisownedIn() != 0
        ? "the domain has gone on without this shard"
        : "comparing itself with the root";
  }

  @Override
  public void tick() {
    if (parts.leadership().leader() != null) {
      List<Row> doubts = Doubts.ofRoles(store, ledger::holds, DOUBTS_PER_CLAIM);
      Mustered before = Epochs.mustered(store);
      var _ = askRoot(doubts).thenAccept(ruling -> check(before, ruling, doubts));
    } else if (!log.status().serving() || ledger.keys().isEmpty()) {
      var _ = tellRoot(claim().build());
    } else if (log.status().leading()) {
      var _ = askRoot(List.of()); // It is out of service until the root puts it into the map.
    }
  }

  private void check(Mustered before, Ruling ruling, List<Row> listed) {
    if (!listed.isEmpty()) {
      parts
          .leadership()
          .send(
              Stored.write(
                  listed.stream().map(row -> row.toBuilder().clearValue().build()).toList()));
    }
    if (ruling.getFeed() != 0
        && before.equals(Epochs.mustered(store))
        && (ruling.getFeed() != before.getFeed() || placeIn(ruling) == null)) {
      parts
          .leadership()
          .send(
              Stored.write(Epochs.row(before.toBuilder().clearEpoch())).toBuilder()
                  .addExpected(Epochs.row(before.toBuilder()))
                  .build());
    }
  }

  @Override
  public CompletableFuture<Void> step(Repairs.Term term) {
    return askRoot(List.of()).thenCompose(ruling -> obey(term, ruling));
  }

  private CompletableFuture<Void> obey(Repairs.Term term, Ruling ruling) {
    long setup = Epochs.setup(store);
    if (setup == 0 && ruling.getSetup() != 0) {
      return term.name(ruling.getSetup());
    }
    foreign = setup != ruling.getSetup();
    Mustered own = Epochs.mustered(store);
    if (foreign || ruling.getFeed() == 0 || ruling.getFeed() == own.getDisownedIn()) {
      return completedFuture(null);
    }
    ShardMap map = placeIn(ruling);
    if (map == null) {
      // A later split may give another shard this number and these keys.
      return term.write(own.toBuilder().setDisownedIn(ruling.getFeed()));
    }
    if (!map.holding(ledger.keys().from()).keys().equals(ledger.keys())) {
      return term.cede(map);
    }
    long feed = ruling.getFeed();
    long through = ruling.getAccountsThrough();
    // The root goes on meanwhile. What it has changed since it ruled is copied afterwards.
    return new AccountComparison(parts, term, map.holding(0).addresses(), feed, through)
        .run()
        .thenCompose(
            _ ->
                term.write(
                    List.of(
                        AccountFeed.throughRow(through),
                        Epochs.row(Mustered.newBuilder().setFeed(feed)))))
        .thenCompose(_ -> askRoot(List.of()))
        .thenCompose(now -> now.getFeed() == feed ? catchUp(term, now) : completedFuture(null));
  }

  private CompletableFuture<Void> catchUp(Repairs.Term term, Ruling ruling) {
    if (AccountFeed.through(store) >= ruling.getAccountsThrough()) {
      return term.finish(ruling.getFeed());
    }
    IntSupplier root = parts.shards().anyCopyOf(ShardMap.ROOT);
    return calls
        .call(root, SharedAccounts.CHANGES, AccountFeed.question(ledger), PATIENCE_NANOS)
        .thenCompose(changes -> term.write(AccountFeed.rows(changes)))
        .thenCompose(_ -> catchUp(term, ruling));
  }

  /** The map, with a split that this shard knows to be done. Null if that has no place for it. */
  private @Nullable ShardMap placeIn(Ruling ruling) {
    ShardMap map = new ShardMap(Stored.parse(Shards.parser(), ruling.getMap().toByteArray()));
    KeyRange keys = ledger.keys();
    Split pending = map.pending();
    if (pending != null && (pending.getKey() == keys.from() || pending.getKey() == keys.to())) {
      map = map.afterSplit();
    }
    ShardMap.Shard placed = map.shard(ledger.shard());
    return ruling.getSetup() == Epochs.setup(store)
            && placed != null
            && placed.keys().from() == keys.from()
            && placed.keys().to() <= keys.to()
        ? map
        : null;
  }

  private CompletableFuture<Ruling> askRoot(List<Row> doubts) {
    return parts
        .calls()
        .read(() -> claim().setCurrent(true).addAllDoubts(doubts).build())
        .thenCompose(this::tellRoot);
  }

  /** Only its leader answers. */
  private CompletableFuture<Ruling> tellRoot(Claim claim) {
    CompletableFuture<Ruling> first = new CompletableFuture<>();
    Loop.Timer timeout =
        parts
            .loop()
            .schedule(
                claim.getCurrent() ? PATIENCE_NANOS : 0,
                () ->
                    first.completeExceptionally(
                        new UnavailableException("the root has no leader")));
    for (int address : node.map().holding(0).addresses()) {
      calls.ask(() -> address, Muster.CLAIM, claim, () -> !first.isDone(), first::complete);
    }
    return first.whenComplete((_, _) -> timeout.cancel());
  }

  private Claim.Builder claim() {
    return Claim.newBuilder()
        .setHolding(ledger.holding())
        .addAllNodes(node.seats().nodes())
        .setAddress(node.address())
        .setSetup(Epochs.setup(store))
        .setMustered(Epochs.mustered(store))
        .setAccountsThrough(AccountFeed.through(store));
  }
}
