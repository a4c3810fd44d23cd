package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;

class CrowdTest extends Story {
  /** Enough for a crowd on one node, and too few for the nodes to share them out. */
  private static final int READERS = 190;

  @Test
  void aCrowdIsWrittenToInTurnWhileOthersGoFirst() {
    User alice = federation.user(ALICE);
    OpenConversation stage = alice.create("stage", ">", List.of(BOB));
    OpenConversation aside = alice.create("aside", ">", List.of(BOB));
    List<OpenConversation> crowd =
        Stream.generate(() -> onLeader(BOB, new Wire(BOB)).open(stage.id()))
            .limit(READERS)
            .toList();
    OpenConversation bystander = onLeader(BOB, new Wire(BOB)).open(aside.id());
    federation.runFor(ofSeconds(1));

    type(stage, "x");
    type(aside, "y");
    awaitText(bystander, ">y");

    assertThat(crowd).filteredOn(read -> text(read).equals(">")).hasSizeGreaterThan(READERS / 4);
    crowd.forEach(read -> awaitText(read, ">x"));
  }
}
