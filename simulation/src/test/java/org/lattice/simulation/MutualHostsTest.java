package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.lead.PeerStatus;

/** Two domains that each follow a conversation of the other's. */
class MutualHostsTest extends Story {
  @Test
  void aNewLeaderListsNoneOfThePeersOwnConversationsToIt() {
    OpenConversation ofA = startPad(BOB);
    OpenConversation ofB = federation.user(BOB).create("notes", ">", List.of(ALICE));
    converge();
    type(ofA, "a");
    type(ofB, "b");
    federation.runFor(ofSeconds(3));

    federation.domain(A).leader().replica().stepDown();
    federation.runFor(ofSeconds(5));

    for (String domain : List.of(A, B)) {
      assertThat(federation.domain(domain).leader().domain().inspector().status().peers())
          .extracting(PeerStatus::lastError)
          .containsOnly("");
    }
  }
}
