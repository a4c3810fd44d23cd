package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.Settings;
import org.lattice.domain.schedule.Scope;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.trust.testing.TestFederation;

class LibraryTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final Library library =
      new Ledger(
              Settings.of("a.test", 0, List.of("ws://node0")),
              new Scope(scheduler.newProcess("node")),
              (_, _, _) -> {},
              MemoryStore.opened(),
              new TestFederation(1).keyring("a.test"),
              _ -> {})
          .library();

  @Test
  void onlyBooksThatAreInUseStayInMemory() {
    library.get("a.test/idle");
    Book open = library.get("a.test/open");
    open.pin();
    Book busy = library.get("a.test/busy");

    for (int i = 0; i < 12; i++) {
      scheduler.runFor(Duration.ofSeconds(10));
      assertThat(library.get("a.test/busy")).isSameAs(busy);
    }

    assertThat(library.cached("a.test/idle")).isNull();
    assertThat(library.cached("a.test/open")).isSameAs(open);
  }

  @Test
  void anEmptiedLibrarySetsNoTimer() {
    library.get("a.test/idle");
    scheduler.runFor(Duration.ofMinutes(2));
    long events = scheduler.eventsRun();

    scheduler.runFor(Duration.ofHours(1));

    assertThat(scheduler.eventsRun()).isEqualTo(events);
  }
}
