package org.lattice.platform.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.lattice.platform.Disk;
import org.lattice.platform.Siblings;
import org.lattice.platform.Store;

/** The faults that other tests rely on really happen. */
class SimulatedFaultsTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<String> seen = new ArrayList<>();

  @Test
  void aPausedProcessRunsItsTasksLaterAndInOrder() {
    SimulatedProcess process = scheduler.newProcess("p");
    process.pause();
    process.schedule(2, () -> seen.add("second"));
    process.schedule(1, () -> seen.add("first"));
    var cancelled = process.schedule(3, () -> seen.add("cancelled"));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(seen).isEmpty();
    cancelled.cancel();
    process.resume();
    process.execute(() -> seen.add("third"));
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(seen).containsExactly("first", "second", "third");
  }

  @Test
  void aCutIsOneWay() {
    SimulatedNetwork network = new SimulatedNetwork(scheduler, 2);
    Siblings zero = network.attach(0, 0, scheduler.newProcess("0"));
    Siblings one = network.attach(1, 0, scheduler.newProcess("1"));
    zero.listen((from, _) -> seen.add("0 heard " + from));
    one.listen((from, _) -> seen.add("1 heard " + from));
    network.cut(0, 1);
    zero.send(1, new byte[1]);
    one.send(0, new byte[1]);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(seen).containsExactly("0 heard 1");
  }

  @Test
  void aPowerLossKeepsAnySectorsOfAWriteThatWasNotAcknowledged() {
    Set<List<Byte>> outcomes = new HashSet<>();
    byte[] ones = new byte[2 * Disk.SECTOR_BYTES];
    Arrays.fill(ones, (byte) 1);
    for (int i = 0; i < 100; i++) {
      SimulatedStorage storage = new SimulatedStorage(scheduler);
      SimulatedProcess process = scheduler.newProcess("p");
      var mounted = storage.mount(process);
      Disk.File file = mounted.disk().open("f");
      file.write(0, ByteBuffer.allocate(ones.length));
      file.sync();
      Runnable job =
          () -> {
            file.write(0, ByteBuffer.wrap(ones));
            file.sync();
          };
      mounted.urgent().submit(job, () -> seen.add("done"), _ -> seen.add("failed"));
      scheduler.runUntil(() -> file.read(0, 1).get() == 1, Duration.ofSeconds(1));
      process.vanish();
      storage.losePower();
      outcomes.add(List.of(file.read(0, 1).get(), file.read(Disk.SECTOR_BYTES, 1).get()));
    }
    assertThat(outcomes).hasSize(4);
    assertThat(seen).isEmpty();
  }

  @Test
  void aCrashKeepsAPrefixOfTheBatchesAndAllThatWereFlushed() {
    Set<Integer> outcomes = new HashSet<>();
    byte[] key = {1};
    for (int i = 0; i < 100; i++) {
      MemoryStore store = MemoryStore.opened();
      for (byte value = 1; value <= 4; value++) {
        store.write(new Store.Batch().put(key, new byte[] {value}));
        if (value == 2) {
          store.flush();
        }
      }
      store.crash(scheduler.random());
      store.open();
      store.scan(key, new byte[] {2}, (_, value) -> outcomes.add((int) value[0]));
    }
    assertThat(outcomes).containsExactlyInAnyOrder(2, 3, 4);
  }
}
