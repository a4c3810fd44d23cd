package org.lattice.load.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lattice.load.measure.Tick;
import org.lattice.load.measure.Tick.Kind;
import org.lattice.load.measure.Tick.Owner;
import org.lattice.load.measure.Tick.Time;

final class GaugeTest {
  @TempDir Path proc;

  @Test
  void countsWhatItsOwnCoresAndThreadsHaveAdded() throws IOException {
    machine("10 0 10 500 1 0 2 3", 70);
    thread(41, 42, "shards-1-3-1", 100, 20, 5);
    var gauge = new Gauge(proc, List.of(1), 0, Map.of(41L, Owner.NODES));

    machine("50 0 25 520 5 0 7 19", 320);
    thread(41, 42, "shards-1-3-1", 130, 30, 255);
    thread(41, 43, "G1 Conc#0", 4, 0, 0);
    thread(41, 44, "odd) name", 0, 1, 0);
    Tick tick = gauge.tick(1_000_000, Map.of(41L, Owner.NODES, 99L, Owner.RELAY));

    Map<Kind, Time> node =
        Map.of(
            Kind.LOOPS, new Time(300, 100, 250),
            Kind.GC, new Time(40, 0, 0),
            Kind.OTHERS, new Time(0, 10, 0));
    assertThat(tick)
        .isEqualTo(
            new Tick(
                0, 1_000_000, 600, 40, 250, 160, Map.of(Owner.NODES, node, Owner.RELAY, Map.of())));
  }

  private void machine(String ownCore, int diskMs) throws IOException {
    Files.writeString(
        proc.resolve("stat"),
        "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 %d 0 0 0 0 0 0 0 0 0\ncpu1 %s 0 0\nctxt 5\n"
            .formatted(diskMs, ownCore));
    Files.writeString(
        proc.resolve("diskstats"), " 254  0 vda 1 2 3 4 5 6 7 8 0 %d 11\n".formatted(diskMs));
  }

  private void thread(int pid, int id, String name, int user, int kernel, long waitedMs)
      throws IOException {
    Path task = Files.createDirectories(proc.resolve(pid + "/task/" + id));
    Files.writeString(
        task.resolve("stat"),
        "%d (%s) S 1 2 3 0 -1 64 9 0 0 0 %d %d 0 0 20 0\n".formatted(id, name, user, kernel));
    Files.writeString(task.resolve("schedstat"), "1 " + waitedMs * 1_000_000 + " 7\n");
  }
}
