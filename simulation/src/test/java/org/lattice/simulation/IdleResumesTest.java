package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.platform.meter.QueueMeter;

/** A follower's 150 clients, with 40 conversations each, all come to the next node at once. */
class IdleResumesTest extends Story {
  private static final int CLIENTS = 150;
  private static final int CONVERSATIONS = 40;

  private final List<List<OpenConversation>> readers = new ArrayList<>();
  private List<OpenConversation> written = List.of();

  @BeforeEach
  void failOver() {
    User writer = onLeader(ALICE, new Wire(ALICE));
    written =
        IntStream.range(0, CONVERSATIONS)
            .mapToObj(i -> writer.create("c" + i, ">", List.of()))
            .toList();
    written.forEach(this::awaitSaved);
    SimulatedNode victim = afterLeader(1);
    for (int i = 0; i < CLIENTS; i++) {
      User user = federation.user(ALICE, victim.number(), checker.client(ALICE));
      readers.add(written.stream().map(open -> user.open(open.id())).toList());
    }
    federation.runFor(ofSeconds(2));
    afterLeader(2).process().setTaskCost(ofMillis(1));
    victim.kill();
    federation.await("resumes are held back", () -> heldBack().parked() > 50 * CONVERSATIONS);
    victim.restart();
  }

  @Test
  void aConversationThatChangesGoesAheadOfTheRest() {
    type(written.getLast(), "x");

    federation.await(
        "all see it", () -> readers.stream().allMatch(open -> text(open.getLast()).equals(">x")));
    assertThat(heldBack().held()).isPositive();
  }

  @Test
  void aClientThatTypesWhileHeldBackIsSavedAndSeen() {
    OpenConversation typed = readers.getLast().getLast();
    type(typed, "x");

    awaitSaved(typed);
    readers.forEach(open -> awaitText(open.getLast(), ">x"));
  }

  @Test
  void theRestAreResumedWithoutAnyChange() {
    federation.await("none is held back", () -> heldBack().held() == 0);
    federation.runFor(ofSeconds(2));

    written.forEach(open -> type(open, "x"));
    readers.forEach(all -> all.forEach(open -> awaitText(open, ">x")));
  }

  private SimulatedNode afterLeader(int places) {
    SimulatedDomain domain = federation.domain(A);
    return domain.nodes().get((domain.leader().number() + places) % 3);
  }

  private QueueMeter heldBack() {
    return requireNonNull(afterLeader(2).domain().services()).loop().meters().queue("idle_resumes");
  }
}
