package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Delta;
import org.lattice.platform.simulated.SimulatedProcess;
import org.lattice.simulation.Story;

/** A peer that is just back mostly sends what it has missed, so a busy host serves others first. */
class ReturningPeerTest extends Story {
  private final Map<Long, String> authors = new TreeMap<>();
  private final ConversationListener saves =
      new ConversationListener() {
        @Override
        public void saved(Delta delta, long version, ByteString hash) {
          authors.put(version, delta.writer().author());
        }
      };
  private final OpenConversation pad = startPad(BOB, CAROL);
  private final OpenConversation bob = federation.user(BOB).open(pad.id(), saves);
  private final OpenConversation carol = federation.user(CAROL).open(pad.id(), saves);

  @BeforeEach
  void bobsDomainReturns() {
    federation.runFor(ofSeconds(10));
    federation.linkDown(B);
    federation.runFor(ofSeconds(30));
    federation.heal(B);
    type(bob, "back");
    awaitSaved(bob);
    federation.runFor(ofMillis(500));
  }

  @Test
  void aKeystrokeFromAPeerThatStayedOvertakesItsOwn() {
    bobThenCarolTypeWhileTheHostIsBusy();

    assertThat(authors.values()).containsExactly(BOB, CAROL, BOB);
  }

  @Test
  void aFewSecondsLaterItTakesItsTurnAgain() {
    federation.runFor(ofSeconds(5));

    bobThenCarolTypeWhileTheHostIsBusy();

    assertThat(authors.values()).containsExactly(BOB, BOB, CAROL);
  }

  private void bobThenCarolTypeWhileTheHostIsBusy() {
    SimulatedProcess host = federation.domain(A).leader().process();
    host.pause();
    type(bob, "b");
    federation.runFor(ofMillis(40));
    type(carol, "c");
    federation.runFor(ofMillis(120));
    host.resume();
    awaitSaved(bob);
    awaitSaved(carol);
  }
}
