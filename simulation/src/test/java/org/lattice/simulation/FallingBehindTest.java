package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.platform.Rank;

/** One of Bob's nodes has much history to check, beside other work that people wait for. */
class FallingBehindTest extends Story {
  /** More than a node checks at once. */
  private static final int MANY = 1100;

  /** They take half a minute, and cost no simulated time, so that the node does not seem busy. */
  private static final int CHORES = 600_000;

  private static final int STEPS_PER_CHORE = 64;

  private final OpenConversation atAlice = startPad(BOB);
  private final Wire wire = new Wire(BOB);
  private SimulatedNode node;
  private User bob;
  private int choresDone;

  @BeforeEach
  void signIn() {
    federation.account(BOB);
    SimulatedDomain domain = federation.domain(B);
    // Another node checks what nobody reads.
    node = domain.nodes().get((domain.leader().number() + 2) % SimulatedDomain.NODES);
    bob = federation.user(BOB, node.number(), wire);
    converge();
  }

  @Test
  void aWatchedConversationDoesNotWaitForThatWork() {
    OpenConversation atBob = bob.open(PAD);
    federation.linkDown(B);
    typeMany(atAlice);
    crowdTheNode();

    federation.heal(B);

    awaitBeforeTheChores("Bob sees it", () -> text(atBob).equals(text(atAlice)));
  }

  @Test
  void norDoesOneThatFallsFurtherBehindWhileItIsOpened() {
    typeMany(atAlice);
    converge();
    crowdTheNode();
    OpenConversation atBob = bob.client().open(PAD, new ConversationListener() {});
    federation.runFor(ofSeconds(1));
    assertThat(atBob.isEditable()).isFalse();

    typeMany(atAlice);

    awaitBeforeTheChores("Bob sees it", () -> atBob.version() == atAlice.version());
  }

  @Test
  void noClientsAreMovedThereUntilItHasLoadedItsDocuments() {
    User alice = federation.user(ALICE);
    List<OpenConversation> cold =
        IntStream.range(0, 20).mapToObj(n -> alice.create("c" + n, ">", List.of(BOB))).toList();
    cold.forEach(this::typeMany);
    converge();
    crowdTheNode();
    for (OpenConversation open : cold) {
      var _ = bob.client().open(open.id(), new ConversationListener() {});
    }
    federation.runFor(ofSeconds(3));

    int leader = federation.domain(B).leader().number();
    for (int client = 0; client < 300; client++) {
      var _ = federation.user(BOB, leader, checker.client(BOB));
    }

    federation.runFor(ofSeconds(15));
    assertThat(node.domain().balance().clients()).isOne();
    federation.await(
        "it has its share", ofMinutes(2), () -> node.domain().balance().clients() > 100);
  }

  private void typeMany(OpenConversation open) {
    for (int key = 0; key < MANY; key++) {
      type(open, "x");
    }
    awaitSaved(open);
  }

  /** Each chore has a place of its own in the agenda, so whatever else is awaited comes last. */
  private void crowdTheNode() {
    node.process()
        .execute(
            () -> {
              for (int chore = 0; chore < CHORES; chore++) {
                int[] left = {STEPS_PER_CHORE};
                node.process().work(Rank.AWAITED, () -> --left[0] > 0 || ++choresDone < 0);
              }
            });
  }

  private void awaitBeforeTheChores(String what, BooleanSupplier condition) {
    federation.await(what, () -> condition.getAsBoolean() || choresDone >= CHORES / 2);
    assertThat(wire.disconnections).isEmpty();
    assertThat(choresDone).isLessThan(CHORES / 2);
  }
}
