package org.lattice.load.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lattice.network.Ports;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SiblingDelayTest {
  private static final Duration ROUND_TRIP = Duration.ofMillis(200);

  private final InetSocketAddress front = Ports.free(1).getFirst();
  private final InetSocketAddress back = Ports.free(1).getFirst();
  private final InetAddress loopback = InetAddress.getByName(front.getHostString());
  private final ServerSocket node = new ServerSocket(back.getPort(), 1, loopback);
  private final SiblingDelay delay = new SiblingDelay(front, back, ROUND_TRIP);

  SiblingDelayTest() throws IOException {
    delay.start();
    delay.impair();
  }

  @AfterEach
  void close() throws IOException {
    delay.close();
    node.close();
  }

  @Test
  void eachWayTakesAtLeastHalfOfTheRoundTrip() throws IOException {
    try (Socket sibling = dial();
        Socket accepted = node.accept()) {
      assertThat(timeToPass(sibling, accepted)).isGreaterThanOrEqualTo(ROUND_TRIP.dividedBy(2));
      assertThat(timeToPass(accepted, sibling)).isGreaterThanOrEqualTo(ROUND_TRIP.dividedBy(2));
    }
  }

  @Test
  void allThatWasSentArrivesInOrderBeforeTheEnd() throws Exception {
    byte[] sent = new byte[3 << 20];
    new Random(1).nextBytes(sent);
    try (var thread = Executors.newSingleThreadExecutor();
        Socket sibling = dial();
        Socket accepted = node.accept()) {
      var received = thread.submit(() -> accepted.getInputStream().readAllBytes());
      sibling.getOutputStream().write(sent);
      sibling.shutdownOutput();

      assertThat(received.get()).isEqualTo(sent);
    }
  }

  @Test
  void theSiblingOfADeadNodeIsHungUpOn() throws IOException {
    node.close();
    try (Socket sibling = dial()) {
      assertThat(sibling.getInputStream().read()).isNegative();
    }
  }

  private Socket dial() throws IOException {
    return new Socket(loopback, front.getPort());
  }

  private static Duration timeToPass(Socket from, Socket to) throws IOException {
    long start = System.nanoTime();
    from.getOutputStream().write(7);
    assertThat(to.getInputStream().read()).isEqualTo(7);
    return Duration.ofNanos(System.nanoTime() - start);
  }
}
