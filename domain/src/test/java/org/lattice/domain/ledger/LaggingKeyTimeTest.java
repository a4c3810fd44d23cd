package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.trust.testing.TestFederation;

class LaggingKeyTimeTest {
  @Test
  @ExpectedToFail("key time lags by the time before the start, so a revocation misses the entry")
  void anEntryIsJudgedAtItsTrueTimeThoughTheKeysWereMadeADayBeforeTheStart() {
    Scheduler scheduler = new Scheduler(1);
    SimulatedProcess node = scheduler.newProcess("node");
    TestFederation trust = new TestFederation(1, node.wallMillis());
    var keyring = trust.keyring("a.test");
    scheduler.runFor(Duration.ofDays(1));

    KeyClock clock = new KeyClock(node, MemoryStore.opened(), keyring);
    clock.witness(node.wallMillis());

    long keyTime = clock.stamp(Order.newBuilder()).getKeyTimeMs();
    assertThat(Duration.ofMillis(node.wallMillis() - keyTime)).isLessThan(Duration.ofMinutes(2));
  }
}
