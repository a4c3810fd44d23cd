package org.lattice.simulation.field;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;

/** b.test is restored from a backup that lacks a version which a.test hosts and c.test follows. */
class RestoredFollowerTest {
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, "a.test", "b.test", "c.test");
  private final SimulatedDomain restored = federation.domain("b.test");
  private ByteString backup = ByteString.EMPTY;

  @BeforeEach
  void writeAfterTheBackup() {
    User user = federation.user("alice@a.test");
    OpenConversation alice = user.create("pad", ">", List.of("bob@b.test", "carol@c.test"));
    federation.await("b.test has it", () -> version("b.test") == 1);
    backup = restored.call(_ -> restored.backUp(restored.leader()));
    type(alice, "x");
    federation.await("c.test has it", () -> version("c.test") == 2);
    user.client().disconnect();
  }

  @Test
  void itGetsTheVersionBackFromTheHost() {
    restore();

    assertThat(version("b.test")).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "a follower takes history only from the host",
      withExceptions = AssertionError.class)
  void orFromAnotherFollowerIfTheHostIsGone() {
    federation.domain("a.test").nodes().forEach(SimulatedNode::kill);

    restore();

    assertThat(version("b.test")).isEqualTo(2);
  }

  private void restore() {
    restored.restore(backup, 3);
    federation.runFor(ofMinutes(2));
  }

  private long version(String domain) {
    var services = federation.domain(domain).currentLeader().map(node -> node.domain().services());
    return services.map(live -> live.ledger().conversation(PAD).version()).orElse(0L);
  }
}
