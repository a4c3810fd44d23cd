package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Impairment;
import org.lattice.relay.fault.LinkDelays;
import org.lattice.simulation.Federation;
import org.lattice.simulation.User;

/**
 * A crowd on a dozen domains starts to type, while delays that are no queue bring the pace down.
 */
class ColdCrowdTest {
  private static final int TYPISTS = 44;
  private static final int KEY_MILLIS = 2;
  private static final int USUAL_MILLIS = 35;
  private static final int WIDE_MBIT_S = 1000;

  private final List<String> names =
      IntStream.range(0, 12).mapToObj(d -> "d" + d + ".test").toList();
  private final Federation federation = Federation.of(1, names.toArray(String[]::new));
  private final List<String> members = names.stream().skip(1).map(name -> "bob@" + name).toList();
  private final User alice = federation.user("alice@d0.test");
  private final OpenConversation pad = alice.create("pad", "", members);
  private final OpenConversation reader = federation.user(members.getFirst()).open(pad.id());
  private final List<OpenConversation> crowd =
      IntStream.range(0, TYPISTS)
          .mapToObj(i -> federation.user(members.get(i % members.size())).open(pad.id()))
          .toList();
  private final Random random = new Random(1);
  private int typed;

  @Test
  void aCrowdOnAWideLinkDoesNotWaitForThePaceToRecover() {
    federation.runFor(ofSeconds(5));

    // Cold nodes are late with every frame, however little is sent.
    setDelay(USUAL_MILLIS + 100);
    var _ = typeFor(ofMillis(1500));
    Duration whileCold = typeFor(ofMillis(1500));
    setDelay(USUAL_MILLIS);
    var _ = typeFor(ofSeconds(1));
    Duration afterwards = typeFor(ofSeconds(1));

    // Two hops take about 300 ms and then 100, and the pace may add 250.
    assertThat(whileCold).isLessThan(ofMillis(700));
    assertThat(afterwards).isLessThan(ofMillis(400));
  }

  /** Returns the furthest that the reader fell behind. */
  private Duration typeFor(Duration duration) {
    int behind = 0;
    for (long i = duration.toMillis() / KEY_MILLIS; i > 0; i--) {
      type(crowd.get(typed++ % TYPISTS), Character.toString(random.nextInt('a', 'z')));
      federation.runFor(ofMillis(KEY_MILLIS));
      behind = Math.max(behind, typed - reader.document().length(User.FIRST_MESSAGE));
    }
    return ofMillis((long) behind * KEY_MILLIS);
  }

  private void setDelay(int delayMillis) {
    var delays = LinkDelays.of(names, (_, _) -> delayMillis);
    var impairment =
        new Impairment(
            delays, 10, new Impairment.Loss(0, 0), 0, new Impairment.Reorder(0, 0), WIDE_MBIT_S);
    federation.relay().change(faults -> faults.impair(impairment));
  }
}
