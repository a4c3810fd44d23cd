package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;
import org.lattice.protocol.proto.ClientProto.Closed;

/** Bob is removed while his client is away, so no server will resume his document. */
class ReturnTest extends Story {
  private final OpenConversation alice = startPad(BOB);
  private final User user = federation.user(BOB);
  private final Told told = new Told();
  private final OpenConversation bob = user.open(PAD, told);

  @BeforeEach
  void removeBob() {
    user.client().disconnect();
    alice.edit(edit -> edit.removeParticipant(BOB));
    type(alice, "x");
    alice.edit(edit -> edit.delete(FIRST_MESSAGE, 1, 1));
    awaitSaved(alice);
  }

  @Test
  void heCarriesOnIfHeHasBeenAddedAgain() {
    alice.edit(edit -> edit.setParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(5));
    type(bob, "away");
    user.client().connect();
    federation.runFor(ofSeconds(5));
    assertThat(told.closings).isEmpty();

    type(bob, ", back");
    awaitText(alice, ">away, back");
    assertThat(text(bob)).isEqualTo(">away, back");
  }

  @Test
  void otherwiseHeIsToldOnce() {
    federation.runFor(ofSeconds(5));
    user.client().connect();
    federation.runFor(ofSeconds(10));

    assertThat(told.closings).containsExactly(Closed.Cause.REMOVED);
  }
}
