package org.lattice.domain.split;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.call.Method;
import org.lattice.domain.call.PendingCalls;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Restores;
import org.lattice.domain.proto.CallProto.Kind;
import org.lattice.domain.proto.CallProto.Nothing;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.ShardProto.Split;
import org.lattice.domain.schedule.Nanos;
import org.lattice.domain.setup.Feature;
import org.lattice.domain.shard.ShardCalls;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;
import org.lattice.platform.RelayPort;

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
public final class Splitter implements Feature {
  private static final Method<Split, Nothing> SPLIT =
      new Method<>(Kind.SPLIT, Split.parser(), Nothing.parser());
  private static final long LOOK_NANOS = 20 * Nanos.MILLI;

  private final MapLog log;
  private final Loop loop;
  private final Ledger ledger;
  private final PendingCalls calls;
  private final Leadership leadership;
  private final ShardCalls shards;
  private final List<RelayPort> relays;
  private final Alarm lookAgain;
  private boolean leading;

  /** The split for which the parent's answer is awaited. */
  private @Nullable Split asked;

  public Splitter(ShardParts parts, MapLog log, List<RelayPort> relays) {
    this.relays = relays;
    this.log = log;
    this.loop = parts.loop();
    this.ledger = parts.ledger();
    this.calls = parts.calls();
    this.leadership = parts.leadership();
    this.shards = parts.shards();
    this.lookAgain = new Alarm(loop, this::carryOn);
    shards.calls().serve(SPLIT, this::asParent);
    log.listen(this::carryOn);
  }

  /** As {@link #splitOff}, but it gives way only to another split. */
  public CompletableFuture<Boolean> insistOnSplit(int number, int parts) {
    int before = log.map().shards().size();
    return splitOff(number, parts)
        .thenCompose(
            begun ->
                begun
                    ? completedFuture(true)
                    : calls
                        .read(log::map)
                        .thenCompose(
                            map ->
                                map.pending() == null && map.shards().size() == before
                                    ? insistOnSplit(number, parts)
                                    : completedFuture(false)));
  }

  /**
   * At the root, after a barrier. Completes once the split is pending, or with false if another
   * change of the map came first.
   */
  public CompletableFuture<Boolean> splitOff(int number, int parts) {
    ShardMap map = log.map();
    ShardMap.Shard shard = map.shard(number);
    checkArgument(shard != null, "there is no shard %s", number);
    checkState(!ledger.isRecovering(), "the domain is recovering from a backup");
    checkState(
        maySplit(shard),
        "followed conversations can be split only while every relay is connected, and runs 0.4.0 or later");
    return log.change(
        map.splitting(
            shard.keys().lastPart(parts), log.unusedNumber(), loop.random().nextLong() | 1));
  }

  /** Each home needs its own peers' frames. */
  public boolean maySplit(ShardMap.Shard shard) {
    return shard.keys().hasHosted() || relays.stream().allMatch(RelayPort::divides);
  }

  @Override
  public void setLeading(boolean now) {
    leading = now;
    carryOn();
  }

  private void carryOn() {
    if (leading && log.isRoot() && !log.isSaved()) {
      // No listener hears of a change that was applied before the root's own fork.
      lookAgain.within(LOOK_NANOS);
    }
    Split pending = leading && log.isRoot() && log.isSaved() ? log.map().pending() : null;
    Split before = asked;
    asked = pending;
    if (pending != null && !pending.equals(before)) {
      IntSupplier parent = shards.anyCopyOf(pending.getParent());
      shards.calls().ask(parent, SPLIT, pending, () -> pending.equals(asked), _ -> finish());
    }
  }

  /** The question stays open until the new map is applied, so a lost change is made again. */
  private void finish() {
    ShardMap map = log.map();
    if (asked != null && asked.equals(map.pending())) {
      var _ = log.change(map.afterSplit());
    }
  }

  private void asParent(Split split, Consumer<Nothing> answers) {
    if (ledger.keys().isEmpty()) {
      return; // An empty store says nothing of what the shard has.
    }
    if (ledger.keys().to() <= split.getKey()) {
      answers.accept(Nothing.getDefaultInstance());
    } else if (!Restores.areWithdrawing(ledger)) {
      leadership.send(Command.newBuilder().setSplit(split).build());
    }
  }
}
