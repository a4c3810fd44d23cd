package org.lattice.domain.muster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.AccountFeed;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.domain.proto.MusterProto.Mustered;
import org.lattice.domain.proto.MusterProto.Ruling;
import org.lattice.domain.proto.ShardProto.Holding;
import org.lattice.domain.proto.ShardProto.Move;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardKey;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.MapLog;
import org.lattice.domain.split.ShardParts;
import org.lattice.platform.Store;
import org.lattice.replication.ReplicatedLog;

/**
 * The root's side of a muster. A root that has gone back hears every shard. It then puts the splits
 * that it has lost into its map, and takes its accounts from whichever shard has the latest.
 */
final class RollCall implements Muster.Side {
  private static final Comparator<Claim> BY_ACCOUNTS =
      Comparator.<Claim>comparingLong(claim -> claim.getMustered().getFeed())
          .thenComparingLong(Claim::getAccountsThrough);

  private final ShardParts parts;
  private final Ledger ledger;
  private final Store store;
  private final MapLog maps;
  private final ReplicatedLog log;
  private final Neighbours node;

  /** By shard, what has been heard in one term. A leader's word outranks any other copy's. */
  private final Map<Integer, Claim> claims = new TreeMap<>();

  private long claimsTerm;

  RollCall(
      ShardParts parts, MapLog maps, ReplicatedLog log, Neighbours node, Consumer<Claim> heard) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.store = ledger.store();
    this.maps = maps;
    this.log = log;
    this.node = node;
    parts
        .shards()
        .calls()
        .serve(
            Muster.CLAIM,
            (claim, answers) -> {
              heard.accept(claim);
              hear(claim, answers);
            });
  }

  @Override
  public void tick() {}

  @Override
  public String describeWait() {
    if (ledger.isBlank()) {
      return "the root is empty, but other shards are not; put its data back, or restore a backup";
    }
    List<Integer> unheard = log.status().leading() ? unheard(maps.map()) : List.of();
    return unheard.isEmpty()
        ? "comparing itself with the other shards"
        : "waiting to hear from shards " + unheard;
  }

  @Override
  public CompletableFuture<Void> step(Repairs.Term term) {
    if (Epochs.setup(store) == 0) {
      return ledger.isBlank() ? completedFuture(null) : term.name(Epochs.draw(parts.loop()));
    }
    forgetEarlierTerms();
    if (maps.isBehind()) {
      return write(term, node.map());
    }
    ShardMap map = maps.map();
    if (isSplitDone(map)) {
      return write(term, maps.renewed(map.afterSplit()));
    }
    for (Claim claim : claims.values()) {
      if (isLostFrom(map, claim)) {
        Holding its = claim.getHolding();
        ShardMap mended = map.adopting(its.getShard(), its.getFrom(), claim.getNodesList());
        // A node that has yet to be heard may have the whole map, with the nodes that this one
        // lacks.
        return write(term, maps.renewed(mended));
      }
    }
    if (map.holding(0).keys().to() < ledger.keys().to()) {
      return term.cede(map);
    }
    // A node that returns later may have a map of the history that is lost. This one outranks it.
    return unheard(map).isEmpty()
        ? write(term, maps.outranking(map)).thenCompose(_ -> settleAccounts(term, map))
        : completedFuture(null);
  }

  private static CompletableFuture<Void> write(Repairs.Term term, ShardMap map) {
    return term.write(List.of(Stored.put(Keys.SHARDS.of(), map.bytes())));
  }

  private void hear(Claim claim, Consumer<Ruling> answers) {
    ReplicatedLog.Status status = log.status();
    if (!status.leading()) {
      return;
    }
    forgetEarlierTerms();
    claims.merge(
        claim.getHolding().getShard(), claim, (old, next) -> rank(old) > rank(next) ? old : next);
    if (claim.getCurrent()) {
      CompletableFuture<Void> listed =
          claim.getDoubtsCount() > 0 && isOurs(claim)
              ? parts.leadership().request(Stored.write(claim.getDoubtsList()))
              : completedFuture(null);
      var _ = listed.thenCompose(_ -> parts.calls().read(this::ruling)).thenAccept(answers);
    }
  }

  private int rank(Claim claim) {
    return !isOurs(claim) ? 0 : claim.getCurrent() ? 2 : 1;
  }

  /**
   * A restored root is ready once it has ended all the access that old data shows to have ended.
   */
  private Ruling ruling() {
    Ruling.Builder ruling = Ruling.newBuilder().setSetup(Epochs.setup(store));
    boolean mustered = parts.leadership().leader() != null;
    if (mustered && ruling.getSetup() != 0 && !Restores.areWithdrawing(ledger)) {
      ruling
          .setFeed(Math.max(ruling.getSetup(), AccountFeed.name(store)))
          .setAccountsThrough(AccountFeed.through(store))
          .setMap(maps.map().bytes());
    }
    return ruling.build();
  }

  private void forgetEarlierTerms() {
    if (claimsTerm != log.status().term()) {
      claimsTerm = log.status().term();
      claims.clear();
    }
  }

  private boolean isOurs(Claim claim) {
    return claim.getSetup() == Epochs.setup(store) && !KeyRange.of(claim.getHolding()).isEmpty();
  }

  /**
   * A shard that the root has gone on without is no longer part of the domain. One without a leader
   * may lack that only because no map names it, so it counts if nobody else serves its keys.
   */
  private boolean isLostFrom(ShardMap map, Claim claim) {
    Holding its = claim.getHolding();
    if (!isUnplaced(map, claim)) {
      return false;
    }
    ShardMap.Shard parent = map.holding(its.getFrom());
    Claim parents = leaders(parent);
    return parent.keys().canSplitAt(its.getFrom())
        && (parent.number() == ShardMap.ROOT
            ? !parent.keys().hasHosted() || its.getFrom() == ShardKey.FIRST_HOSTED
            : claim.getCurrent()
                || (parents != null && parents.getHolding().getTo() == its.getFrom()));
  }

  /** Only a root that serves would ask, and the child may be too far behind to count as lost. */
  private boolean isSplitDone(ShardMap map) {
    Split pending = map.pending();
    Claim parents = pending == null ? null : leaders(map.holding(pending.getKey()));
    return pending != null && parents != null && parents.getHolding().getTo() == pending.getKey();
  }

  private boolean isUnplaced(ShardMap map, Claim claim) {
    return isOurs(claim)
        && map.shard(claim.getHolding().getShard()) == null
        && claim.getMustered().getDisownedIn() == 0
        && claim.getMustered().getFeed() >= Math.max(1, Epochs.mustered(store).getFeed());
  }

  /** A shard in the middle of a move may have no leader until the root ends that move. */
  private @Nullable Claim leaders(ShardMap.Shard shard) {
    Claim claim = claims.get(shard.number());
    return claim != null
            && (claim.getCurrent() || shard.isIn(Move.Stage.VACANT))
            && isOurs(claim)
            && claim.getHolding().getFrom() == shard.keys().from()
        ? claim
        : null;
  }

  /** A shard whose keys another still holds is not awaited. That one will split it off again. */
  private List<Integer> unheard(ShardMap map) {
    Set<Integer> unheard = new TreeSet<>(node.otherShards());
    unheard.removeAll(claims.keySet());
    unheard.removeIf(
        shard -> {
          Claim idle = node.idleClaim(shard);
          return idle != null && !isUnplaced(map, idle);
        });
    // It shows that the root has split, so the shard that it came from is missing.
    claims.forEach(
        (shard, claim) -> {
          if (isUnplaced(map, claim)
              && map.holding(claim.getHolding().getFrom()).number() == ShardMap.ROOT) {
            unheard.add(shard);
          }
        });
    long held = ledger.keys().to();
    for (ShardMap.Shard shard : map.shards()) {
      Claim claim = leaders(shard);
      held = Math.max(held, claim == null ? 0 : claim.getHolding().getTo());
      if (held < shard.keys().to()) {
        unheard.add(shard.number());
      }
    }
    return List.copyOf(unheard);
  }

  private CompletableFuture<Void> settleAccounts(Repairs.Term term, ShardMap map) {
    Mustered own = Epochs.mustered(store);
    Claim ours =
        Claim.newBuilder()
            .setMustered(own)
            .setAccountsThrough(own.getAdopting() ? -1 : AccountFeed.through(store))
            .build();
    Claim latest =
        map.shards().stream()
            .map(this::leaders)
            .filter(Objects::nonNull)
            .reduce(ours, BinaryOperator.maxBy(BY_ACCOUNTS));
    long before = latest.getMustered().getFeed();
    long feed = Math.max(term.epoch(), before + 1);
    if (latest.equals(ours)) {
      return beginFeed(term, feed);
    }
    return term.write(own.toBuilder().setAdopting(true))
        .thenCompose(
            _ ->
                new AccountComparison(
                        parts,
                        term,
                        List.of(latest.getAddress()),
                        before,
                        latest.getAccountsThrough())
                    .run())
        .thenCompose(_ -> beginFeed(term, feed));
  }

  /**
   * The shards compare all that is earlier. They must not copy it too, though a copy of the root
   * that has replayed its log offers even changes from before it split.
   */
  private CompletableFuture<Void> beginFeed(Repairs.Term term, long feed) {
    return term.finish(feed, AccountFeed.throughRow(ledger.appliedIndex()));
  }
}
