package org.lattice.simulation.hostile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.Audits;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.User;

/** A bad entry takes no version with it that a follower has shown, though they share a block. */
class ShownVersionsTest extends HostileStory {
  private final ScriptedHistory pad = evesPad("pad");

  @ParameterizedTest
  @EnumSource
  void evenIfTheNodeThatShowedThemHasForgotten(Forgery forgery) {
    evil.publish(B, pad, 0);
    User bob = user(BOB, B, false);
    OpenConversation shown = bob.open(pad.id());
    awaitText(shown, "hi>");
    bob.client().disconnect();
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    pause(3);

    forgery.commit(pad, CAROL, trust);
    evil.meet(B);
    evil.publish(B, pad, 2);
    // Asking for the head would check the history, so this looks at the copy.
    var ledger = requireNonNull(federation.domain(B).leader().domain().services()).ledger();
    federation.await(
        "it has come",
        () -> ledger.conversation(pad.id()).version() == 3 || stopped(B, pad.id()).isPresent());
    evil.setAnswering(false); // Or it would send the good versions again.
    store();
    pause(40);

    awaitStop(B, pad.id());
    assertThat(head(B, pad.id()).version()).isEqualTo(2);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    awaitText(user(BOB, 0).open(pad.id()), "hi>");
    pause(10);
    assertThat(head(B, pad.id()).version()).isEqualTo(2);
  }

  /** The host's blocks may end before the cut, at it, or only after it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 10})
  void whatIsLeftOfTheBlockVerifiesOnceTheHostGoesOnHonestly(int entries) throws Exception {
    evil.publish(B, pad, 0);
    pause(5);
    ScriptedHistory honest = pad.type(ALICE, "a").type(CAROL, "c").branchAt(4);
    Forgery.WRONG_REBASE.commit(pad, CAROL, trust);
    evil.shelve(B, pad, 10);
    evil.push(B, List.of(pad.segment(2, 5).bytes()));
    evil.setAnswering(false);
    var ledger = requireNonNull(federation.domain(B).leader().domain().services()).ledger();
    federation.await("it has come", () -> ledger.conversation(pad.id()).version() == 5);
    store();
    var _ = federation.domain(B).leader().domain().inspector().head(pad.id());
    awaitStop(B, pad.id());
    assertThat(head(B, pad.id()).version()).isEqualTo(4);

    honest.type(ALICE, "d").type(BOB, "b");
    evil.shelve(B, honest, entries);
    evil.setAnswering(true);
    evil.meetAgain(B);
    federation.await("it goes on", () -> stopped(B, pad.id()).isEmpty());
    pause(5);

    for (SimulatedNode node : federation.domain(B).nodes()) {
      var audit = Audits.of(federation, node, pad.id(), trust.keyring(C));
      assertThat(audit.document().hash()).isEqualTo(honest.hashAt(6));
    }
  }

  private void store() {
    for (SimulatedNode node : federation.domain(B).nodes()) {
      federation.await("it is stored", node.domain().operator().flush()::isDone);
    }
  }
}
