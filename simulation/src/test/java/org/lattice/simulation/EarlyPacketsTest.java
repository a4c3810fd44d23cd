package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.relay.fault.Impairment;

/** Three domains type in a fourth's conversations, so it always has work for a round. */
class EarlyPacketsTest {
  private final Federation federation = Federation.of(1, "a.test", "b.test", "c.test", "d.test");

  @Test
  void theyShareRoundsWithLateOnes() {
    jitterWithoutLoss(20);
    Keystrokes keystrokes = new Keystrokes(federation, ofMillis(1));
    for (String domain : List.of("b", "c", "d")) {
      String writer = "writer@" + domain + ".test";
      var pad = federation.user("reader@a.test").create(domain, ">", List.of(writer));
      keystrokes.add(federation.user(writer).open(pad.id()), pad);
    }
    var _ = keystrokes.p99(ofSeconds(4), 200);
    long before = rounds();

    long p99 = keystrokes.p99(ofSeconds(2), 200);

    // If each asked for a round at once, there would be about 280.
    assertThat(rounds() - before).isLessThan(250);
    // It would then be about 83 ms.
    assertThat(p99).isLessThanOrEqualTo(90);
  }

  private long rounds() {
    return ShardStory.services(federation.domain("a.test").leader(), 0).ledger().appliedIndex();
  }

  private void jitterWithoutLoss(int millis) {
    federation
        .relay()
        .change(
            faults -> {
              Impairment usual = faults.impairment();
              return faults.impair(
                  new Impairment(
                      usual.delays(),
                      millis,
                      new Impairment.Loss(0, 0),
                      usual.duplicate(),
                      usual.reorder(),
                      usual.mbitS()));
            });
  }
}
