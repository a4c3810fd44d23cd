package org.lattice.domain.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

final class OutflowTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");

  private final Gateway gateway =
      new Gateway(Settings.of("a.test", 0, List.of("http://a.test")), process, true);

  @SuppressWarnings("NullAway") // A connection that only stands in line needs no link.
  private final List<Connection> connections =
      Stream.generate(() -> new Connection(gateway, null)).limit(2000).toList();

  @Test
  void theLineOfAFullLoopMovesByTheClockHoweverFewItsTurns() {
    queueAllOnAFullLoop(true);
    scheduler.runFor(ofMillis(100));
    assertThat(waiting()).isBetween(500L, 1500L);
    scheduler.runFor(ofMillis(140));
    assertThat(waiting()).isZero();
  }

  @Test
  void aFullLoopHoldsNothingBackIfNoShardSharesIt() {
    queueAllOnAFullLoop(false);
    scheduler.runFor(ofMillis(1));
    assertThat(waiting()).isZero();
  }

  @Test
  void thoseWhoAreWrittenSoonerHoldUpNobodyInTheCrowd() {
    Outflow outflow = new Outflow(process, gateway.heartbeats(), false, () -> false);
    for (int i = 0; i < 20; i++) {
      for (Connection connection : connections.subList(1, connections.size())) {
        outflow.writeWithCrowd(connection);
        outflow.writeSoon(connection);
      }
      scheduler.runFor(ofMillis(6));
    }

    outflow.writeWithCrowd(connections.getFirst());
    scheduler.runFor(ofMillis(30));

    assertThat(waiting()).isZero();
  }

  private void queueAllOnAFullLoop(boolean sharesLoop) {
    Outflow outflow = new Outflow(process, gateway.heartbeats(), sharesLoop, () -> false);
    process.saturate();
    scheduler.runFor(ofMinutes(1));
    process.setTaskCost(ofMillis(20));
    connections.forEach(outflow::writeSoon);
  }

  private long waiting() {
    return connections.stream().filter(connection -> connection.line != null).count();
  }
}
