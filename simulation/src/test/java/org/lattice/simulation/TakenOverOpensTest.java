package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.shard.ShardMap;
import org.lattice.platform.Mesh;

/** Only the leader has Bob's conversations open, and its copy of their home stops. */
class TakenOverOpensTest extends ShardStory {
  private static final int CONVERSATIONS = 200;

  private List<OpenConversation> bobs;
  private List<OpenConversation> alices;
  private Runnable plug;
  private long wantsBefore;

  @BeforeEach
  void stopTheirCopy() {
    User bob = federation.user(BOB);
    bobs =
        IntStream.range(0, CONVERSATIONS)
            .mapToObj(n -> bob.create("pad" + n, ">", List.of(ALICE)))
            .toList();
    converge();
    int leader = sharded.leader().number();
    User alice = federation.user(ALICE, leader, new Wire(ALICE));
    alices = bobs.stream().map(pad -> alice.open(pad.id())).toList();
    federation.runFor(ofSeconds(15));
    wantsBefore = wants();
    plug = sharded.network().unplug(Mesh.address(leader, ShardMap.ROOT), LOG_CHANNEL);
    federation.runFor(ofSeconds(5));
  }

  @AfterEach
  void repair() {
    plug.run();
  }

  @Test
  void theirHostIsNotAskedAboutEach() {
    assertThat(wants() - wantsBefore).isLessThan(CONVERSATIONS / 10);
  }

  @Test
  void theyStayWatched() {
    for (int i = 0; i < 20; i++) {
      for (String text : List.of(">x", ">xx")) {
        User.type(bobs.get(i), "x");
        awaitText(alices.get(i), text, ofMillis(80));
      }
      federation.runFor(ofSeconds(5));
    }
  }

  private long wants() {
    return sharded.nodes().stream()
        .mapToLong(node -> node.process().meters().counter("wants_sent", "").value())
        .sum();
  }
}
