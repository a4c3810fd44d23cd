package org.lattice.simulation.field;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.simulation.Story;
import org.lattice.simulation.User;

/** A backlog is ordered in slices, but those of different conversations share a round. */
class ManyBacklogsTest extends Story {
  private static final int DELTAS = 320;

  private final User alice = federation.user(ALICE);

  @Test
  void backlogsInADozenConversationsTakeLittleLongerThanOne() {
    List<OpenConversation> pads =
        IntStream.range(0, 13).mapToObj(i -> alice.create("pad" + i, ">", List.of())).toList();

    Duration one = timeToOrderBacklogs(pads.subList(0, 1));
    Duration dozen = timeToOrderBacklogs(pads.subList(1, 13));

    assertThat(dozen).isLessThan(one.multipliedBy(3));
  }

  private Duration timeToOrderBacklogs(List<OpenConversation> pads) {
    federation.runFor(ofSeconds(1));
    pads.forEach(pad -> IntStream.range(0, DELTAS).forEach(_ -> type(pad, "x")));
    return timed(() -> pads.forEach(this::awaitSaved));
  }
}
