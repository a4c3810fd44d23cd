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
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.ShardCalls;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;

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
  private final Neighbours node;
  private final Loop loop;
  private final Ledger ledger;
  private final Leadership leadership;
  private final ShardCalls shards;
  private boolean leading;

  /** The split for which the parent's answer is awaited. */
  private @Nullable Split asked;

  public Splitter(Settings settings, Neighbours node, ShardParts parts) {
    this.settings = settings;
    this.node = node;
    this.loop = parts.loop();
    this.ledger = parts.ledger();
    this.leadership = parts.leadership();
    this.shards = parts.shards();
    shards.calls().serve(SPLIT, this::asParent);
  }

  /** The ledger has been opened. */
  public void open() {
    if (isRoot()) {
      node.mapped(map());
    }
    node.holds(ledger.keys());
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
    // The relay gives all of a domain's frames to one leader.
    checkArgument(shard.keys().hasHosted(), "followed conversations stay in one shard");
    return change(map.splitting(shard.keys().middle(), loop.random().nextLong() | 1));
  }

  public void setLeading(boolean now) {
    leading = now;
    carryOn();
  }

  @Override
  public void applied(Command command) {
    if (command.getRows().getRowsList().stream().map(Row::getKey).anyMatch(MAP_KEY::equals)) {
      node.mapped(map());
      loop.execute(this::carryOn);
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

  /** At the root: the map as it has been applied. */
  public ShardMap map() {
    byte[] row = ledger.store().get(MAP_KEY.toByteArray());
    return row == null
        ? ShardMap.first(settings.nodeUrls().size())
        : new ShardMap(Stored.parse(Shards.parser(), row));
  }

  private boolean isRoot() {
    return ledger.shard() == ShardMap.ROOT;
  }
}
