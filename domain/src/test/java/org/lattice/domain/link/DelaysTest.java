package org.lattice.domain.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.junit.jupiter.api.Test;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.Header;

class DelaysTest {
  private final Delays delays = new Delays(new LoopLateness(new Scheduler(1).newProcess("idle")));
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

  private void receive(int frames, long gapNanos, long roundTripNanos) {
    for (int i = 0; i < frames; i++) {
      now += gapNanos;
      int echo = (int) ((now - roundTripNanos) / MICRO);
      delays.received(Header.newBuilder().setSentUs(echo).setEchoUs(echo).build(), now);
    }
  }
}
