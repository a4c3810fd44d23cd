package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;

/** With two homes and two hosted shards, a peer's edits go on whichever one link is lost. */
class PartialCutsTest extends ShardStory {
  private List<OpenConversation> bobs = List.of();

  @BeforeEach
  void share() {
    halve(0);
    User bob = federation.user(BOB);
    bobs = Stream.of(LEFT, RIGHT).map(shard -> bob.open(start(idIn(shard, 0), BOB).id())).toList();
    federation.runFor(ofSeconds(40));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void betweenTwoNodes(boolean bothWays) {
    for (int from = 0; from < SimulatedDomain.NODES; from++) {
      for (int to = bothWays ? from : 0; to < SimulatedDomain.NODES; to++) {
        if (from != to) {
          sharded.network().cut(from, to);
          if (bothWays) {
            sharded.network().cut(to, from);
          }
          editsAreSavedAndLeadersRest();
          sharded.network().heal();
          federation.runFor(ofSeconds(10));
        }
      }
    }
  }

  @Test
  void betweenANodeAndTheRelay() {
    for (SimulatedNode node : sharded.nodes()) {
      federation.relay().disconnect(node.process());
      editsAreSavedAndLeadersRest();
      federation.relay().connect(node.process());
      federation.runFor(ofSeconds(10));
    }
  }

  private void editsAreSavedAndLeadersRest() {
    bobs.forEach(pad -> User.type(pad, "x"));
    assertThat(timed(() -> bobs.forEach(this::awaitSaved))).isLessThan(ofSeconds(20));
    federation.runFor(ofSeconds(25));
    List<Long> terms = terms();
    federation.runFor(ofSeconds(15));
    assertThat(terms()).isEqualTo(terms);
  }

  private List<Long> terms() {
    return sharded.nodes().stream()
        .flatMap(node -> node.shards().copies().stream())
        .map(copy -> copy.log().status().term())
        .toList();
  }
}
