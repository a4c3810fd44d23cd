package org.lattice.domain.split;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.Method;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Row;
import org.lattice.domain.proto.ShardProto.Shards;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.ShardCalls;
import org.lattice.domain.shard.ShardMap;

/**
 * Takes a split through its three log entries. Each follows from committed state, so any later
 * leader carries on.
 *
 * <ol>
 *   <li>The root logs it as pending, which numbers the child and keeps other splits out.
 *   <li>The root's leader asks the parent, which logs it. Each of its nodes then forks.
 *   <li>Once one of those has, the root logs the new map.
 * </ol>
 */
public final class Splitter implements Ledger.Listener {
  private static final int FIRST_FORMAT = 4;
  private static final ByteString MAP_KEY = Stored.wrap(Keys.SHARDS.of());
  private static final Method<Split, Nothing> SPLIT =
      new Method<>(Kind.SPLIT, Split.parser(), Nothing.parser());

  private final Settings settings;
  private final Environment environment;
  private final Ledger ledger;
  private final Leadership leadership;
  private final ShardCalls shards;
  private boolean leading;

  /** The split for which the parent's answer is awaited. */
  private @Nullable Split asked;

  public Splitter(
      Settings settings,
      Environment environment,
      Ledger ledger,
      Leadership leadership,
      ShardCalls shards) {
    this.settings = settings;
    this.environment = environment;
    this.ledger = ledger;
    this.leadership = leadership;
    this.shards = shards;
    shards.calls().serve(SPLIT, this::asParent);
  }

  /** The ledger has been opened. */
  public void open() {
    if (isRoot()) {
      environment.neighbours().mapped(map());
    }
    environment.neighbours().holds(ledger.keys());
  }

  /**
   * At the root, after a barrier. Completes once the split is pending, with whether it is this one:
   * another call may have come first.
   */
  public CompletableFuture<Boolean> halve(int number) {
    ShardMap map = map();
    ShardMap.Shard shard = map.shard(number);
    checkArgument(shard != null, "there is no shard %s", number);
    checkState(ledger.format() >= FIRST_FORMAT, "the upgrade is not finished");
    checkState(!ledger.isRecovering(), "the domain is recovering from a backup");
    // A peer's one link reaches only the shard that follows it.
    checkState(
        environment.keyring().domains().stream().allMatch(settings.domain()::equals),
        "a domain that trusts others cannot split");
    return change(map.splitting(shard.keys().middle(), environment.loop().random().nextLong() | 1));
  }

  public void setLeading(boolean now) {
    leading = now;
    carryOn();
  }

  @Override
  public void applied(Command command) {
    if (command.getRows().getRowsList().stream().map(Row::getKey).anyMatch(MAP_KEY::equals)) {
      environment.neighbours().mapped(map());
      environment.loop().execute(this::carryOn);
    }
  }

  private void carryOn() {
    Split pending = leading && isRoot() ? map().pending() : null;
    Split before = asked;
    asked = pending;
    if (pending != null && !pending.equals(before)) {
      IntSupplier parent = shards.anyCopyOf(pending.getParent());
      shards.calls().ask(parent, SPLIT, pending, () -> pending.equals(asked), _ -> finish());
    }
  }

  /** The question stays open until the new map is applied, so a lost change is made again. */
  private void finish() {
    ShardMap map = map();
    if (asked != null && asked.equals(map.pending())) {
      var _ = change(map.afterSplit());
    }
  }

  private void asParent(Split split, Consumer<Nothing> answers) {
    if (ledger.keys().to() == split.getKey()) {
      answers.accept(Nothing.getDefaultInstance());
    } else {
      leadership.send(Command.newBuilder().setSplit(split).build());
    }
  }

  private CompletableFuture<Boolean> change(ShardMap next) {
    byte[] key = MAP_KEY.toByteArray();
    byte[] now = ledger.store().get(key);
    return leadership.attempt(
        Stored.write(Stored.put(key, next.bytes())).toBuilder()
            .addExpected(now == null ? Stored.delete(key) : Stored.put(key, Stored.wrap(now)))
            .build());
  }

  private ShardMap map() {
    byte[] row = ledger.store().get(MAP_KEY.toByteArray());
    return row == null
        ? ShardMap.first(settings.nodeUrls().size())
        : new ShardMap(Stored.parse(Shards.parser(), row));
  }

  private boolean isRoot() {
    return ledger.shard() == ShardMap.ROOT;
  }
}
