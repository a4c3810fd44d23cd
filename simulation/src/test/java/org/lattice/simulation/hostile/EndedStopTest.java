package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.service.Services;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.SimulatedNode;

/** When a stop ends, the copy is not live until it has what was written meanwhile. */
class EndedStopTest extends HostileStory {
  private static final int POSTS = 20;

  private final Random random = new Random(1);

  @Test
  void whenTheRootsAgree() {
    trust.lackRoot(B, C);
    OpenConversation alice = padThatCarolWroteIn();
    OpenConversation bob = user(BOB, 0).open(alice.id());
    awaitText(bob, ">hi");
    trust.addOtherRoot(B, C);
    writeDuringTheStop(alice);

    trust.addRoot(B, C);

    assertLiveOnlyAt(bob, alice.version());
  }

  @Test
  void whenAGoodCopyArrives() {
    trust.removeRoot(B, C);
    OpenConversation alice = padThatCarolWroteIn();
    OpenConversation bob = user(BOB, 0).open(alice.id());
    writeDuringTheStop(alice);

    trust.addRoot(B, C);

    assertLiveOnlyAt(bob, alice.version());
  }

  @Test
  void whenTheOperatorResumesIt() {
    ScriptedHistory pad = evesPad("pad");
    evil.publish(B, pad.type(EVE, "one "), 0);
    OpenConversation bob = user(BOB, 0).open(pad.id());
    awaitText(bob, "one hi>");
    evil.publish(B, pad.branchAt(2).type(EVE, "other").type(EVE, "!"), 2);
    awaitStop(B, pad.id());
    for (int i = 0; i < POSTS; i++) {
      pad.type(EVE, noise());
    }
    evil.publish(B, pad, 3);
    pause(20);

    federation.domain(B).call(node -> node.operator().resume(pad.id()));

    assertLiveOnlyAt(bob, 3 + POSTS);
  }

  private OpenConversation padThatCarolWroteIn() {
    OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, CAROL));
    pause(3);
    type(user(CAROL, 0).open(alice.id()), "hi");
    awaitText(alice, ">hi");
    return alice;
  }

  private void writeDuringTheStop(OpenConversation alice) {
    awaitStop(B, alice.id());
    for (int i = 0; i < POSTS; i++) {
      type(alice, noise());
      pause(1);
    }
    pause(20);
  }

  /** Runs until Bob and all his domain's nodes call it live. None may do so before the version. */
  private void assertLiveOnlyAt(OpenConversation bob, long version) {
    Set<Long> liveAt = new TreeSet<>();
    federation.await(
        "it is live everywhere",
        Duration.ofMinutes(5),
        () -> {
          boolean done = bob.status().getState() == Status.State.LIVE;
          if (done) {
            liveAt.add(bob.version());
          }
          for (SimulatedNode node : federation.domain(B).nodes()) {
            Services services = requireNonNull(node.domain().services());
            ConversationCopy copy = services.ledger().conversation(bob.id());
            if (services.copies().status(copy).getState() == Status.State.LIVE) {
              liveAt.add(copy.version());
            } else {
              done = false;
            }
          }
          return done;
        });
    assertThat(liveAt).containsExactly(version);
  }

  /** Text that does not compress. */
  private String noise() {
    byte[] noise = new byte[15_000];
    random.nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }
}
