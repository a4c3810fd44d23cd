package org.lattice.domain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.domain.inbox.GivenPages;
import org.lattice.domain.proto.MusterProto.Claim;
import org.lattice.domain.setup.Environment;
import org.lattice.domain.setup.ErasureAudit;
import org.lattice.domain.setup.IndexMeans;
import org.lattice.domain.setup.Settings;
import org.lattice.domain.shard.KeyRange;
import org.lattice.domain.shard.Neighbours;
import org.lattice.domain.shard.Roll;
import org.lattice.domain.shard.Seats;
import org.lattice.domain.shard.ShardMap;
import org.lattice.domain.shard.SplitLimits;
import org.lattice.platform.Siblings;
import org.lattice.platform.Storage;
import org.lattice.platform.StorageException;
import org.lattice.platform.Worker;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.NoRelay;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedNetwork;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.replication.Backup;
import org.lattice.replication.Fork;
import org.lattice.replication.ReplicatedLog;
import org.lattice.replication.ReplicatedLog.StateMachine;
import org.lattice.replication.scope.Heritage;
import org.lattice.trust.testing.TestFederation;

class DomainTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<ReplicatedLog.StateMachine> machines = new ArrayList<>();
  private final List<Long> settled = new ArrayList<>();

  @Test
  void aStoreThatFailsWhileOpeningLeavesNothingRunning() {
    MemoryStore store = MemoryStore.opened();
    store.close();
    var process = scheduler.newProcess("node");
    var siblings = new SimulatedNetwork(scheduler, 1).attach(0, 0, process);
    var keyring = new TestFederation(1).keyring("a.test");
    Worker idle = (_, _, _) -> {};
    var parts =
        new Environment(
            process,
            idle,
            store,
            new Log(),
            siblings,
            new Alone(siblings, siblings, siblings),
            List.of(new NoRelay()),
            keyring,
            (_, _) -> new CompletableFuture<>(),
            ErasureAudit.NONE,
            List.of(),
            new IndexMeans(ByteBuffersDirectory::new, idle, idle, idle, 0));
    new Domain(
            Settings.of("a.test", 0, List.of("http://a.test")), parts, List.of(), new GivenPages())
        .start();
    ReplicatedLog.StateMachine machine = machines.getFirst();

    assertThatThrownBy(() -> machine.open(123)).isInstanceOf(StorageException.class);
    machine.close();
    store.open();
    machine.open(7);
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(settled).containsOnly(7L);
  }

  private final class Log implements ReplicatedLog {
    @Override
    public boolean forgetThrough(long index) {
      return true;
    }

    @Override
    public void start(StateMachine machine) {
      machines.add(machine);
    }

    @Override
    public void settled(long index) {
      settled.add(index);
    }

    @Override
    public boolean propose(byte[] entry) {
      return false;
    }

    @Override
    public void barrier(Runnable task) {}

    @Override
    public void fork(Fork fork) {}

    @Override
    public void reopen(long appliedIndex) {}

    @Override
    public long appliedBefore() {
      return 0;
    }

    @Override
    public Backup backup() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void stepDown() {}

    @Override
    public Status status() {
      return new Status(0, NO_LEADER, false, false, "opening");
    }
  }

  private record Alone(Siblings calls, Siblings inner, Siblings passages) implements Neighbours {
    @Override
    public SplitLimits splitLimits() {
      return SplitLimits.NEVER;
    }

    @Override
    public int address() {
      return 0;
    }

    @Override
    public ShardMap map() {
      return ShardMap.first(1);
    }

    @Override
    public Seats seats() {
      Seats seats = new Seats(ShardMap.ROOT, 0);
      seats.follow(map().holding(0));
      return seats;
    }

    @Override
    public Roll roll() {
      return new Roll(new Scheduler(1).newProcess("unheard"));
    }

    @Override
    public void handOver(int node) {}

    @Override
    public @Nullable Claim idleClaim(int shard) {
      return null;
    }

    @Override
    public void contains(Claim claim) {}

    @Override
    public Set<Integer> otherShards() {
      return Set.of();
    }

    @Override
    public void mapped(ShardMap map) {}

    @Override
    public void holds(KeyRange keys) {}

    @Override
    public boolean copyTo(int child, Consumer<Storage> prepare) {
      return false;
    }

    @Override
    public void forked(int child, @Nullable Heritage heritage) {}
  }
}
