package org.lattice.node.session;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.node.http.HttpException;

class ManyGuessersTest {
  private long nanos;
  private final Attempts attempts = new Attempts(() -> nanos);

  @Test
  @ExpectedToFail("guessers who keep changing address use up the attempts kept for new places")
  void theOwnerGetsATryAtANewPlaceWithinAnHour() {
    int guessers = 0;
    boolean admitted = false;
    for (int second = 0; second < 3600; second++) {
      nanos += SECONDS.toNanos(1);
      while (tries("10.0." + guessers / 256 + "." + guessers % 256)) {
        guessers++;
      }
      admitted |= tries("198.51.100.1");
    }
    assertThat(admitted).as("admitted, among %d guessers", guessers).isTrue();
  }

  private boolean tries(String source) {
    try {
      attempts.charge("alice", InetAddress.ofLiteral(source));
      return true;
    } catch (HttpException _) {
      return false;
    }
  }
}
