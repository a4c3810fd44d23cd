package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Impairment;

/** 75 people on twelve domains type 500 keys a second. Their host sends about 24 Mbit/s. */
final class FullLinkTest {
  private static final int MILLIS_PER_KEY = 2;
  private static final List<String> DOMAINS =
      IntStream.range(0, 12).mapToObj(i -> "d" + i + ".test").toList();

  private final Federation federation = Federation.of(1, DOMAINS.toArray(String[]::new));
  private final List<String> people =
      IntStream.range(0, 75)
          .mapToObj(i -> "u" + i + "@" + DOMAINS.get(i % DOMAINS.size()))
          .toList();
  private int keys;

  @ParameterizedTest
  @CsvSource({"false, 8, 3", "false, 4, 7", "true, 8, 3"})
  void aCrowdSlowsALittleOnAThinLinkAndRecoversWithIt(boolean split, int mbitS, int drainSeconds) {
    if (split) {
      SimulatedDomain host = federation.domain("d0.test");
      boolean begun = host.call(root -> root.operator().halve(0));
      assertThat(begun).isTrue();
      federation.runFor(Duration.ofSeconds(8));
    }
    people.forEach(federation::enrol);
    OpenConversation pad = federation.user("owner@d0.test").create("pad", "", people);
    List<OpenConversation> crowd =
        people.stream().map(person -> federation.user(person).open(pad.id())).toList();
    OpenConversation reader = federation.user("u1@d1.test").open(pad.id());
    federation.runFor(Duration.ofSeconds(5));
    typeFor(crowd, 2);

    limitLinksTo(mbitS);
    typeFor(crowd, drainSeconds);
    IntSummaryStatistics behind =
        IntStream.range(0, 4).map(_ -> millisBehindAfterASecond(crowd, reader)).summaryStatistics();
    assertThat(behind.getMax()).isLessThan(700);
    assertThat(behind.getAverage()).isLessThan(550);

    limitLinksTo(Double.POSITIVE_INFINITY);
    // A lost frame holds up the reader for a round trip, so one look may be unlucky.
    IntStream looks = IntStream.range(0, 3).map(_ -> millisBehindAfterASecond(crowd, reader));
    assertThat(looks.min().orElseThrow()).isLessThan(150);
  }

  private void typeFor(List<OpenConversation> crowd, int seconds) {
    for (int left = 1000 * seconds; left > 0; left -= MILLIS_PER_KEY) {
      type(crowd.get(keys++ % crowd.size()), "x");
      federation.runFor(Duration.ofMillis(MILLIS_PER_KEY));
    }
  }

  private int millisBehindAfterASecond(List<OpenConversation> crowd, OpenConversation reader) {
    typeFor(crowd, 1);
    return MILLIS_PER_KEY * (keys - text(reader).length());
  }

  private void limitLinksTo(double mbitS) {
    federation
        .relay()
        .change(
            faults -> {
              Impairment now = faults.impairment();
              return faults.impair(
                  new Impairment(
                      now.delays(),
                      now.jitterMs(),
                      now.loss(),
                      now.duplicate(),
                      now.reorder(),
                      mbitS));
            });
  }
}
