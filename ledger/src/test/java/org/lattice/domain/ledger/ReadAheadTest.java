package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.ledger.ReadAhead.Haste;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.DurableStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.platform.simulated.SimulatedStorage;
import org.lattice.trust.testing.TestFederation;

class ReadAheadTest {
  private static final Duration READ = Duration.ofSeconds(1);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedStorage storage = new SimulatedStorage(scheduler);
  private final List<Haste> woken = new ArrayList<>();

  @Test
  void aKeystrokeWaitsForOneReadThoughABacklogHasAskedForTheSameRow() {
    ReadAhead readAhead = onALargeStore();
    for (int n = 1; n <= 100; n++) {
      ask(readAhead, "a.test/n" + n, Haste.BULK);
    }
    ask(readAhead, "a.test/n100", Haste.LIVE);

    scheduler.runFor(READ.multipliedBy(2));
    assertThat(woken).contains(Haste.LIVE);

    scheduler.runFor(READ.multipliedBy(20));
    assertThat(woken).hasSize(101).containsOnlyOnce(Haste.LIVE);
  }

  @Test
  void aReadThatHangsIsGivenUpThoughOthersEnd() {
    ReadAhead readAhead = onALargeStore();
    storage.setReadTime(Duration.ofHours(1));
    ask(readAhead, "a.test/hung", Haste.LIVE);
    scheduler.runFor(READ);
    storage.setReadTime(READ);

    for (int n = 0; n < 5; n++) {
      assertThat(woken).doesNotContain(Haste.LIVE).hasSize(n);
      ask(readAhead, "a.test/n" + n, Haste.BULK);
      scheduler.runFor(READ.multipliedBy(2));
    }

    assertThat(woken).containsOnlyOnce(Haste.LIVE);
  }

  private void ask(ReadAhead readAhead, String id, Haste haste) {
    assertThat(readAhead.has(Need.row(id), haste, () -> woken.add(haste))).isFalse();
  }

  private ReadAhead onALargeStore() {
    SimulatedProcess process = scheduler.newProcess("node");
    storage.outgrowMemory();
    storage.setReadTime(READ);
    DurableStore store = storage.mount(process).store();
    store.open();
    return new Ledger(
            Settings.of("a.test", 0, List.of("ws://node0")),
            new ScopedLoop(process),
            (_, _, _) -> {},
            store,
            new TestFederation(1).keyring("a.test"),
            _ -> {})
        .readAhead();
  }
}
