package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;

/** A leader that cannot reach other domains makes way for a sibling that can, and only then. */
class LeaderWithoutRelayTest extends Story {
  private final OpenConversation alice = startPad(BOB);
  private final OpenConversation bob = federation.user(BOB).open(PAD);
  private final List<SimulatedNode> nodes = federation.domain(A).nodes();

  /** Counted from the leader, which sibling lacks the relay too. 0 is neither. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aNodeThatHasTheRelayComesToLeadAndStays(int also) {
    int leader = federation.domain(A).leader().number();
    federation.relay().disconnect(nodes.get(leader).process());
    federation.relay().disconnect(nodes.get((leader + also) % nodes.size()).process());
    type(bob, "hi");
    awaitText(alice, ">hi", ofSeconds(12));
    long term = term();
    federation.runFor(ofMinutes(1));
    assertThat(term()).isEqualTo(term);
  }

  @Test
  void nobodyStepsDownWhileAllThreeLackItOrWhenItReturns() {
    long term = term();
    SimulatedNode leader = federation.domain(A).leader();
    federation.relay().disconnect(leader.process());
    federation.runFor(ofSeconds(1));
    nodes.forEach(node -> federation.relay().disconnect(node.process()));
    type(bob, "hi");
    federation.runFor(ofMinutes(1));
    nodes.stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> federation.relay().connect(node.process()));
    federation.runFor(ofSeconds(1));
    federation.relay().connect(leader.process());
    awaitText(alice, ">hi");
    federation.runFor(ofSeconds(10));
    assertThat(term()).isEqualTo(term);
  }

  private long term() {
    return federation.domain(A).leader().replica().status().term();
  }
}
