package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.simulation.SimulatedNode;
import org.lattice.simulation.Story;
import org.lattice.simulation.User;

/** Field case 1: whatever was lost last, nobody has to type again to get it delivered. */
class QuietCatchUpTest extends Story {
  private final OpenConversation alice = startPad(BOB);
  private final Told toldBob = new Told();
  private final OpenConversation bob = federation.user(BOB).open(PAD, toldBob);

  @ParameterizedTest
  @ValueSource(strings = {A, B})
  void aFollowerCatchesUpThoughEitherSideRestartedDuringTheCut(String restarted) {
    federation.linkDown(B);
    type(alice, "one ");
    type(alice, "two");
    awaitSaved(alice);
    powerCycle(restarted, ofSeconds(1));
    federation.runFor(Duration.ofMinutes(1));
    federation.heal(B);

    awaitText(bob, ">one two");
  }

  @Test
  void aLostLastPushIsMadeUpFor() {
    losingWhatTheHostSends(() -> type(alice, "last"));

    awaitText(bob, ">last", ofSeconds(2));
  }

  @Test
  void aLostLastPushOutlivesTheHostsMemory() {
    losingWhatTheHostSends(() -> type(alice, "last"));
    powerCycle(A, ofSeconds(1));

    awaitText(bob, ">last");
  }

  @Test
  void aLostFirstInvitationArrives() {
    losingWhatTheHostSends(() -> alice.edit(edit -> edit.setParticipant(CAROL, Role.EDITOR)));
    powerCycle(A, ofSeconds(1));

    federation.await("c.test holds it", () -> checker.history(PAD).stored(C) == 2);
  }

  @Test
  void aLostRemovalArrives() {
    losingWhatTheHostSends(() -> alice.edit(edit -> edit.removeParticipant(BOB)));
    powerCycle(A, ofSeconds(1));

    federation.await("bob is told", bob::isClosed);
    assertThat(toldBob.closings).containsExactly(Closed.Cause.REMOVED);
  }

  @Test
  void aHeldEditIsDeliveredAfterItsWriterHasGone() {
    federation.linkDown(B);
    User visitor = federation.user(BOB);
    OpenConversation open = visitor.open(PAD);
    type(open, "bye");
    federation.await("it is held", () -> open.saveState() == SaveState.HELD);
    visitor.process().kill();
    powerCycle(B, ofSeconds(1));
    federation.heal(B);

    awaitText(alice, ">bye");
  }

  @Test
  void aPushSignedWithAKeyThatTheNextLeaderNeverUsedIsFetchedAgain() {
    converge();
    federation.relay().intercept(parcel -> !parcel.from().equals(B));
    var _ = federation.trust().rotate(A);
    type(alice, "rotated");
    federation.runFor(ofMillis(200));
    var _ = federation.trust().rotate(A);
    SimulatedNode signer = federation.domain(A).leader();
    signer.kill();
    federation.relay().intercept(_ -> true);

    awaitText(bob, ">rotated");
    signer.restart();
  }

  private void losingWhatTheHostSends(Runnable edit) {
    converge();
    federation.relay().intercept(parcel -> !parcel.from().equals(A));
    edit.run();
    awaitSaved(alice);
    federation.runFor(ofMillis(20));
    federation.relay().intercept(_ -> true);
  }
}
