package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.trust.testing.TestFederation;

class ConversationCacheTest {
  private static final int CACHE_BYTES = 1 << 20;

  private final Scheduler scheduler = new Scheduler(1);
  private final ConversationCache cache =
      new Ledger(
              Settings.of("a.test", 0, List.of("ws://node0")).withCache(CACHE_BYTES, SECOND),
              new ScopedLoop(scheduler.newProcess("node")),
              (_, _, _) -> {},
              MemoryStore.opened(),
              new TestFederation(1).keyring("a.test"),
              _ -> {})
          .cache();

  @Test
  void onlyCopiesThatAreInUseStayInMemory() {
    cache.get("a.test/idle");
    ConversationCopy open = cache.get("a.test/open");
    open.pin();
    ConversationCopy busy = cache.get("a.test/busy");

    for (int i = 0; i < 12; i++) {
      scheduler.runFor(Duration.ofSeconds(10));
      assertThat(cache.get("a.test/busy")).isSameAs(busy);
    }

    assertThat(cache.cached("a.test/idle")).isNull();
    assertThat(cache.cached("a.test/open")).isSameAs(open);
  }

  @Test
  void aDocumentThatOutweighsTheCacheStaysWhileInUseAndPushesOutNoSmallOne() {
    ScriptedHistory history =
        new ScriptedHistory("a.test/large", new TestFederation(1)::keyring, () -> 1)
            .create("ann@a.test", ">", List.of());
    while (history.document().weight() < 2 * CACHE_BYTES) {
      history.type("ann@a.test", "x".repeat(200_000));
    }
    ConversationCopy small = cache.get("a.test/small");
    ConversationCopy large = cache.get(history.id());
    large.document = history.document();

    cache.weigh(large);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(cache.cached(large.id())).isSameAs(large);
    assertThat(cache.cached(small.id())).isSameAs(small);
  }

  @Test
  void anEmptiedCacheSetsNoTimer() {
    cache.get("a.test/idle");
    scheduler.runFor(Duration.ofMinutes(2));
    long events = scheduler.eventsRun();

    scheduler.runFor(Duration.ofHours(1));

    assertThat(scheduler.eventsRun()).isEqualTo(events);
  }
}
