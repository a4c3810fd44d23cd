package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.relay.fault.Impairment;
import org.lattice.simulation.Federation;
import org.lattice.simulation.User;

/** One watched conversation that fills the host's link must not shut out the unwatched ones. */
class UnwatchedBesideHeavyTest {
  private static final int PEERS = 40;

  private final List<String> names =
      IntStream.rangeClosed(0, PEERS).mapToObj(d -> "d" + d + ".test").toList();
  private final List<String> members = names.stream().skip(1).map(name -> "bob@" + name).toList();
  private final Federation federation = Federation.of(1, names.toArray(String[]::new));
  private final User alice = federation.user("alice@d0.test");
  private final Random random = new Random(1);

  @Test
  void anUnwatchedChangeReachesEveryPeerWithinSeconds() {
    OpenConversation heavy = alice.create("heavy", ">", members);
    OpenConversation quiet = alice.create("quiet", ">", members);
    members.forEach(member -> federation.user(member).open(heavy.id()));
    federation.relay().change(faults -> faults.impair(limited(faults.impairment())));
    paste(heavy, 4);

    type(quiet, "x");
    paste(heavy, 4);

    var heads =
        names.stream()
            .map(name -> federation.domain(name).leader().domain().inspector().head(quiet.id()))
            .toList();
    paste(heavy, 1);
    assertThat(heads).allMatch(head -> head.resultNow().version() == quiet.version());
  }

  /** About twice what the link carries, as it goes to every peer. */
  private void paste(OpenConversation conversation, int seconds) {
    for (int i = 0; i < ofSeconds(seconds).dividedBy(ofMillis(10)); i++) {
      type(conversation, new String(random.ints(1250, '!', '~').toArray(), 0, 1250));
      federation.runFor(ofMillis(10));
    }
  }

  private static Impairment limited(Impairment usual) {
    return new Impairment(
        usual.delays(), usual.jitterMs(), usual.loss(), usual.duplicate(), usual.reorder(), 20);
  }
}
