package org.lattice.domain.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

final class OutflowTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");

  @SuppressWarnings("NullAway") // A session that only stands in line uses neither.
  private final List<Session> sessions =
      Stream.generate(() -> new Session(null, null)).limit(2000).toList();

  @Test
  void theLineOfAFullLoopMovesByTheClockHoweverFewItsTurns() {
    queueAllOnAFullLoop(0);
    scheduler.runFor(ofMillis(100));
    assertThat(waiting()).isBetween(500L, 1500L);
    scheduler.runFor(ofMillis(140));
    assertThat(waiting()).isZero();
  }

  @Test
  void aFullLoopHoldsNothingBackFromOtherThreads() {
    queueAllOnAFullLoop(1);
    scheduler.runFor(ofMillis(1));
    assertThat(waiting()).isZero();
  }

  private void queueAllOnAFullLoop(int socketThreads) {
    Outflow outflow = new Outflow(process, new Heartbeats(process), socketThreads);
    process.saturate();
    scheduler.runFor(ofMinutes(1));
    process.setTaskCost(ofMillis(20));
    sessions.forEach(outflow::writeSoon);
  }

  private long waiting() {
    return sessions.stream().filter(session -> session.line != null).count();
  }
}
