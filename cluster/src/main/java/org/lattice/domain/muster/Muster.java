package org.lattice.domain.muster;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.Epochs;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.members.Contents;
import org.lattice.domain.members.OwnMap;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.domain.proto.MusterProto.Mustered;
import org.lattice.domain.proto.MusterProto.Ruling;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.split.MapLog;
import org.lattice.domain.split.ShardParts;
import org.lattice.platform.Alarm;
import org.lattice.platform.StorageException;
import org.lattice.replication.ReplicatedLog;

/**
 * Keeps one copy out of service until its shard is mustered and in its node's map, and runs a
 * leader's part in that.
 */
public final class Muster implements Feature, Ledger.Listener {
  static final Method<Claim, Ruling> CLAIM =
      new Method<>(Kind.CLAIM, Claim.parser(), Ruling.parser());
  static final long TICK_NANOS = 250 * MILLI;
  static final int FIRST_FORMAT = 4;
  private static final Set<ByteString> KEYS =
      Stream.of(Keys.MUSTERED, Keys.SHARDS, Keys.EPOCH)
          .map(row -> Stored.wrap(row.of()))
          .collect(Collectors.toSet());

  private final ShardParts parts;
  private final Ledger ledger;
  private final ReplicatedLog log;
  private final Neighbours node;
  private final MapLog maps;
  private final Runnable statusChanged;
  private final Repairs repairs;
  private final Side side;
  private final Kinship kinship = new Kinship();
  private final Alarm ticks;

  /** What {@link #isDue} found, and in which era. */
  private boolean due;

  private int judgedEra = -1;

  /** That of the store, for any shard but the root. */
  private long setup;

  /** Whether the node's map has this shard. Its own rows cannot vouch for it. */
  private boolean placed;

  /** The term in which a step is under way. */
  private long busyTerm = -1;

  /** What the root does, or what any other shard does. */
  interface Side {
    /** A leader's next try, while the shard is out of service. */
    CompletableFuture<Void> step(Repairs.Term term);

    /** At any other time. */
    void tick();

    String describeWait();
  }

  public Muster(ShardParts parts, MapLog maps, Environment environment, Runnable statusChanged) {
    this.parts = parts;
    this.ledger = parts.ledger();
    this.log = environment.log();
    this.node = environment.neighbours();
    this.statusChanged = statusChanged;
    this.maps = maps;
    this.repairs = new Repairs(parts, log);
    this.side =
        ledger.shard() == ShardMap.ROOT
            ? new RollCall(parts, maps, log, node, this::heard)
            : new Claimant(parts, log, node);
    this.ticks = new Alarm(parts.loop(), this::tick);
    AccountComparison.serve(parts);
    ledger.listen(repairs);
    ledger.listen(this);
  }

  @Override
  public void open() {
    readSetup();
    placed = isPlaced();
    look();
  }

  /** The node's map or its folders have changed. */
  public void nodeChanged() {
    if (placed != isPlaced()) {
      placed = !placed;
      parts.loop().execute(statusChanged);
    }
    if (due) {
      judgeAnew();
    }
  }

  /** The log's status has changed. */
  public void look() {
    if (!isWhole() || log.status().era() > 0 || due) {
      ticks.within(0);
    }
  }

  /** Whether the log has begun an era in which the shard has not been mustered. */
  public boolean isDue(ReplicatedLog.Status status) {
    if (status.era() != judgedEra) {
      judgedEra = status.era();
      due =
          !ledger.keys().isEmpty()
              && (holdsTooMuch()
                  || (ledger.isBlank() && !node.otherShards().isEmpty())
                  || !unjudgedFolders().isEmpty()
                  || (isOutdated(status) && mayHaveSplit()));
    }
    return due;
  }

  public ReplicatedLog.Status limit(ReplicatedLog.Status status) {
    return isDue(status) || !placed
        ? status.idle(log.status().serving() ? describeWait() : status.state())
        : status;
  }

  @Override
  public void applied(Command command) {
    if (command.getRows().getRowsList().stream().map(Row::getKey).anyMatch(KEYS::contains)) {
      judgeAnew();
      readSetup();
      nodeChanged();
    }
  }

  private void readSetup() {
    if (ledger.shard() != ShardMap.ROOT) {
      Claim claim = Contents.claim(ledger.store(), ledger.shard());
      setup = claim.getSetup();
      node.contains(claim);
    }
  }

  private boolean isPlaced() {
    ShardMap map = node.map();
    return ledger.shard() == ShardMap.ROOT
        || (OwnMap.names(map.stamp(), setup) && map.expects(ledger.shard()));
  }

  private void heard(Claim claim) {
    if (ledger.format() < FIRST_FORMAT
        && kinship.hear(claim)
        && node.otherShards().contains(claim.getHolding().getShard())) {
      judgeAnew();
    }
  }

  private List<Integer> unjudgedFolders() {
    return isWhole() && !wasUpgraded() && Epochs.setup(ledger.store()) != 0
        ? kinship.unheard(node.otherShards())
        : List.of();
  }

  /** A later map or a shard shows that it was, even if this root has gone back past that. */
  private boolean wasUpgraded() {
    return ledger.format() >= FIRST_FORMAT
        || maps.isBehind()
        || kinship.includes(Epochs.setup(ledger.store()));
  }

  private String describeWait() {
    if (!due) {
      return "this node's map lacks the shard";
    }
    List<Integer> unjudged = unjudgedFolders();
    return unjudged.isEmpty() ? side.describeWait() : "waiting to hear from shards " + unjudged;
  }

  private void judgeAnew() {
    boolean before = due;
    judgedEra = -1;
    if (isDue(log.status()) != before) {
      parts.loop().execute(statusChanged);
    }
  }

  /** A root can hear of a split that it has lost after it has gone on. */
  private boolean holdsTooMuch() {
    return isWhole() && maps.map().shards().size() > 1;
  }

  private boolean mayHaveSplit() {
    return !isWhole() || node.map().shards().size() > 1 || !node.otherShards().isEmpty();
  }

  private boolean isOutdated(ReplicatedLog.Status status) {
    // Three old or empty roots need no override, so only a shard's folder may show it.
    boolean mayHaveGoneBack = status.era() > 0 || !node.otherShards().isEmpty();
    if (isWhole() && (!mayHaveGoneBack || !wasUpgraded() || ledger.isBlank())) {
      return false;
    }
    return !Epochs.isMustered(ledger.store(), status.era());
  }

  private boolean isWhole() {
    return ledger.keys().equals(KeyRange.ALL);
  }

  private void tick() {
    ReplicatedLog.Status status = log.status();
    boolean leads = parts.leadership().leader() != null;
    ticks.after(isDue(status) ? TICK_NANOS : SECOND);
    if (leads && !isDue(status) && owesNote(status)) {
      parts.leadership().send(note(Epochs.setup(ledger.store()) + status.era()));
    } else if (leads || !status.leading() || !isDue(status)) {
      side.tick();
    } else if (busyTerm != status.term() && unjudgedFolders().isEmpty()) {
      busyTerm = status.term();
      var _ =
          repairs
              .begin(status)
              .thenCompose(side::step)
              .whenComplete((_, failure) -> stepped(status.term(), failure));
    }
  }

  private boolean owesNote(ReplicatedLog.Status status) {
    return isWhole()
        && status.era() > 0
        && Epochs.setup(ledger.store()) != 0
        && (!Epochs.isMustered(ledger.store(), status.era())
            || (wasUpgraded() && !maps.map().hasChanged()));
  }

  /**
   * A root that has not split has gone on, so any shards that its siblings have are of a lost
   * history. Release 0.3.0 ignores the row that says so, but must not be sent a map.
   */
  private Command note(long epoch) {
    Command.Builder note =
        wasUpgraded()
            ? maps.command(maps.outranking(maps.map())).toBuilder()
            : Command.newBuilder();
    return note.setRows(
            note.getRows().toBuilder()
                .addRows(Epochs.row(Mustered.newBuilder().setEpoch(epoch).setFeed(epoch))))
        .build();
  }

  private void stepped(long term, @Nullable Throwable failure) {
    busyTerm = busyTerm == term ? -1 : busyTerm;
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    // The log hears of a failed store from the store itself.
    if (cause != null
        && !(cause instanceof UnavailableException || cause instanceof StorageException)) {
      parts
          .loop()
          .execute(
              () -> {
                throw new IllegalStateException(cause);
              });
    }
  }
}
