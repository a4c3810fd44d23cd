package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.Header;

class DelaysTest {
  private final Delays delays =
      new Delays(new LoopLateness(new Scheduler(1).newProcess("idle")), 2);
  private long now = 100 * SECOND;

  @Test
  void aFloodOfHeldFramesBarelyMovesTheRoundTrip() {
    receive(500, 10 * MILLI, 80 * MILLI);
    now += 9 * SECOND;
    receive(2000, 10 * MICRO, 9 * SECOND);

    assertThat(delays.roundTripNanos()).isLessThan(500 * MILLI);
  }

  @Test
  void aPathThatStaysLongerIsBelieved() {
    receive(500, 10 * MILLI, MILLI);
    receive(2000, 10 * MILLI, 900 * MILLI);

    assertThat(delays.roundTripNanos()).isBetween(890 * MILLI, 900 * MILLI);
  }

  @Test
  void aSlowerRelayIsNoQueueButMayHaveOne() {
    assertThat(report(0, 30 * MILLI)).isZero();
    assertThat(report(1, 200 * MILLI)).isZero();
    assertThat(report(1, 240 * MILLI)).isEqualTo(40 * MILLI);
    assertThat(report(0, 35 * MILLI)).isEqualTo(5 * MILLI);
  }

  private long report(int relay, long oneWayNanos) {
    now += 10 * MILLI;
    int sent = (int) ((now - oneWayNanos) / MICRO);
    delays.received(Header.newBuilder().setSentUs(sent).setWantsReport(true).build(), relay, now);
    Header.Builder answer = Header.newBuilder();
    delays.stamp(answer, now);
    return answer.getQueueUs() * MICRO;
  }

  private void receive(int frames, long gapNanos, long roundTripNanos) {
    for (int i = 0; i < frames; i++) {
      now += gapNanos;
      int echo = (int) ((now - roundTripNanos) / MICRO);
      delays.received(Header.newBuilder().setSentUs(echo).setEchoUs(echo).build(), 0, now);
    }
  }
}
