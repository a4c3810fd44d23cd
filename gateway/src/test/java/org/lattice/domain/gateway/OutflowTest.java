package org.lattice.domain.gateway;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Slack;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

final class OutflowTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.newProcess("node");

  private final Gateway gateway =
      new Gateway(Settings.of("a.test", 0, List.of("http://a.test")), process);

  @SuppressWarnings("NullAway") // A connection that only stands in line needs no link.
  private final List<Connection> connections =
      Stream.generate(() -> new Connection(gateway, null)).limit(2000).toList();

  private final Outflow outflow = gateway.outflow();

  @Test
  void theLineOfAFullLoopMovesByTheClockHoweverFewItsTurns() {
    makeBusy();
    process.setTaskCost(ofMillis(20));
    connections.forEach(connection -> outflow.writeSoon(connection.place));

    scheduler.runFor(ofMillis(50));
    assertThat(waiting()).isBetween(100L, 1500L);
    scheduler.runFor(ofMillis(50));
    assertThat(waiting()).isZero();
  }

  @Test
  void anIdleLoopWritesEverythingAtOnce() {
    outflow.writeSoon(connections.get(0).place);
    outflow.writeAtLeisure(connections.get(1).place);
    outflow.writeWithCrowd(connections.get(2).place, 200);
    outflow.writeWithCrowd(connections.get(3).place, 5000);

    scheduler.runFor(ofNanos(1));

    assertThat(waiting()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, LOCAL_WRITE", "200, CROWD_WRITE", "5000, AUDIENCE_WRITE"})
  void aBusyLoopSpendsAnUpdatesSlackAndNoMore(int viewers, Slack slack) {
    makeBusy();
    Outflow.Place place = connections.getFirst().place;
    for (long left = slack.mostNanos(); left > 0; left -= MILLI) {
      if (viewers == 0) {
        outflow.writeAtLeisure(place);
      } else {
        outflow.writeWithCrowd(place, viewers);
      }
      assertThat(waiting()).isOne();
      scheduler.runFor(ofMillis(1));
    }

    assertThat(waiting()).isZero();
  }

  @Test
  void aSmallerAudienceWaitsLess() {
    makeBusy();
    outflow.writeWithCrowd(connections.getFirst().place, 1100);

    scheduler.runFor(ofMillis(70));
    assertThat(waiting()).isOne();
    scheduler.runFor(ofMillis(15));
    assertThat(waiting()).isZero();
  }

  @Test
  void anUrgentUpdateTakesAWaitingOneAlong() {
    makeBusy();
    outflow.writeAtLeisure(connections.getFirst().place);
    outflow.writeSoon(connections.getFirst().place);

    scheduler.runFor(ofNanos(1));

    assertThat(waiting()).isZero();
  }

  @Test
  void thoseWhoAreWrittenSoonerHoldUpNobodyInTheCrowd() {
    for (int i = 0; i < 20; i++) {
      for (Connection connection : connections.subList(1, connections.size())) {
        outflow.writeWithCrowd(connection.place, 200);
        outflow.writeSoon(connection.place);
      }
      scheduler.runFor(ofMillis(6));
    }

    outflow.writeWithCrowd(connections.getFirst().place, 200);
    scheduler.runFor(ofMillis(30));

    assertThat(waiting()).isZero();
  }

  private void makeBusy() {
    process.saturate();
    scheduler.runFor(ofMinutes(1));
  }

  private long waiting() {
    return connections.stream().filter(connection -> connection.place.isWaiting()).count();
  }
}
