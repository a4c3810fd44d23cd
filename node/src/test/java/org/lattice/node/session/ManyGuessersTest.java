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
  void theOwnerGetsATryAtANewPlaceWithinAnHour() {
    assertAdmittedAmong("10.0.");
  }

  @Test
  @ExpectedToFail("guessers at the owner's own provider take its place in line every time")
  void theOwnerGetsATryAmongGuessersOfItsOwnProvider() {
    assertAdmittedAmong("198.51.");
  }

  private void assertAdmittedAmong(String provider) {
    int guessers = 0;
    boolean admitted = false;
    for (int second = 0; second < 3600; second++) {
      nanos += SECONDS.toNanos(1);
      while (tries(provider + guessers / 256 + "." + guessers % 256)) {
        guessers++;
      }
      admitted |= tries("198.51.100.1");
    }
    assertThat(admitted).as("admitted, among %d guessers", guessers).isTrue();
  }

  @Test
  void guessersOfManyProvidersOnlyMakeTheOwnerWaitInLineAndGainNoGuesses() {
    int guesses = 0;
    int waited = 0;
    for (int second = 0; second < 3600; second++) {
      nanos += SECONDS.toNanos(1);
      for (int provider = 0; provider < 100; provider++) {
        int minute = second / 60;
        guesses += tries("10." + provider + "." + minute + ".1") ? 1 : 0;
        guesses += minute >= 30 && tries("10." + provider + "." + (minute - 30) + ".1") ? 1 : 0;
      }
      if (second >= 100 && waited == 0 && tries("198.51.100.1")) {
        waited = second - 100;
      }
    }
    assertThat(waited).isBetween(1, 1010);
    assertThat(guesses).isLessThanOrEqualTo(50 + 360);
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
