package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.platform.simulated.SimulatedProcess;

/** The round trip is not measured here, and so counts as 250 ms. */
class LiveWindowTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess loop = scheduler.newProcess("node");
  private final List<Runnable> endOfTurn = new ArrayList<>();
  private final LiveWindow window =
      new LiveWindow(new Delays(new LoopLateness(loop), 1), endOfTurn::add, 0);
  private long now;

  @Test
  void itHasNoBoundUntilThePeerSaysThatTheLinkIsFull() {
    carry100KbASecond(false);

    assertThat(window.admits(1 << 30, now)).isTrue();
  }

  @Test
  void onAFullLinkItHoldsWhatArrivesInARoundTripAndALittleMore() {
    carry100KbASecond(true);

    assertThat(window.bytes(now)).isBetween(25_000L, 32_000L);
    assertThat(window.admits(40_000, now)).isFalse();
  }

  @Test
  void allThatHasWaitedGoesOnceThereIsRoom() {
    carry100KbASecond(true);

    assertThat(window.admits(0, now)).isTrue();
    assertThat(window.admits(1 << 20, now + 4 * MILLI)).isTrue();
    endOfTurn.forEach(Runnable::run);
    assertThat(window.admits(1 << 20, now + 5 * MILLI)).isFalse();
  }

  @Test
  void aFullLoopsOwnLatenessSetsNoBound() {
    loop.saturate();
    scheduler.runFor(Duration.ofSeconds(3));
    carry100KbASecond(true);

    assertThat(window.admits(1 << 30, now)).isTrue();
  }

  @Test
  void theBoundEndsSoonAfterTheQueue() {
    carry100KbASecond(true);

    assertThat(window.admits(1 << 30, now + 5 * SECOND)).isTrue();
  }

  private void carry100KbASecond(boolean full) {
    for (int i = 0; i < 300; i++) {
      now += 10 * MILLI;
      window.heard(1000, full, now);
    }
  }
}
