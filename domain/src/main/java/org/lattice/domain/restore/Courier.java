package org.lattice.domain.restore;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lattice.domain.call.NodeCalls;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.CallProto.Call;
import org.lattice.domain.proto.WithdrawalsProto.Findings;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Loop;
import org.lattice.platform.Mesh;
import org.lattice.platform.Siblings;

/**
 * Takes a node's findings to the shards in which it has lost its seat, as it does by staying away
 * after a restore. Its old data may be the only one that shows a removal. Used on the root's loop.
 */
public final class Courier {
  /** In the {@link Mesh}. */
  public static final int PART = 99_990;

  private static final long LOOK_NANOS = 250 * MILLI;
  private static final long PATIENCE_NANOS = 10 * SECOND;

  private final Loop loop;
  private final int node;
  private final Supplier<ShardMap> maps;
  private final NodeCalls calls;
  private int tries;

  /** {@code channel} is that of the shards' calls. */
  public Courier(Loop loop, int node, Siblings channel, Supplier<ShardMap> maps) {
    this.loop = loop;
    this.node = node;
    this.maps = maps;
    this.calls =
        new NodeCalls(
            loop,
            Mesh.address(node, PART),
            (address, call) -> channel.send(address, call.toByteArray()));
    channel.listen(
        (address, message) -> calls.receive(address, Stored.parse(Call.parser(), message)));
  }

  /** The salvage stays behind, since a shard that has gone on for so long has other histories. */
  void send(int shard, Handout.Part part, BooleanSupplier wanted) {
    List<Findings> pieces =
        part.found().stream()
            .filter(one -> one.getSalvageCount() == 0)
            .flatMap(one -> pieces(one).stream())
            .toList();
    carryOn(shard, new ArrayDeque<>(pieces), wanted, part.logged());
  }

  private void carryOn(int shard, Queue<Findings> rest, BooleanSupplier wanted, Runnable done) {
    Runnable again = () -> carryOn(shard, rest, wanted, done);
    ShardMap.Shard placed = maps.get().shard(shard);
    if (rest.isEmpty() || !wanted.getAsBoolean()) {
      done.run();
    } else if (placed == null || placed.nodes().contains(node)) {
      loop.schedule(LOOK_NANOS, again);
    } else {
      int seat = placed.addresses().get(Math.floorMod(tries++, placed.nodes().size()));
      var _ =
          calls
              .call(() -> seat, Withdrawals.LATE_FINDINGS, rest.element(), PATIENCE_NANOS)
              .thenRun(rest::remove)
              .whenComplete((_, _) -> loop.execute(again));
    }
  }

  /** Only the last may say that the old data has been dealt with. */
  private static List<Findings> pieces(Findings found) {
    Findings last = found.toBuilder().clearWithdrawals().build();
    return Stream.concat(
            Lists.partition(found.getWithdrawalsList(), Withdrawals.MOST_PER_ENTRY).stream()
                .map(some -> last.toBuilder().setWhole(false).addAllWithdrawals(some).build()),
            Stream.of(last))
        .toList();
  }
}
