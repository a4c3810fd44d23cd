package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.ServerMessage;
import org.lattice.protocol.proto.ClientProto.Status;

/** The host has lost versions that the follower holds, so only the host knows who takes part. */
class StoppedCopyTest extends CallStory {
  private static final String CAT = "cat@b.test";
  private static final String EVE = "eve@b.test";

  /** Its account is newer than its invitation. */
  private static final String LATE = "late@b.test";

  private static final String NOTHING = "a.test/nothing";

  @BeforeEach
  void stopTheFollowersCopy() {
    save(new Op.SetParticipant(LATE, Role.EDITOR));
    federation.runFor(ofSeconds(3));
    List.of(CAT, EVE, LATE).forEach(federation::account);
    federation.runFor(ofSeconds(3));
    ByteString backup = backUp(A);
    typeUpTo(alice.version() + 3);
    federation.runFor(ofSeconds(3));
    federation.linkDown(B);
    federation.domain(A).restore(backup, 3);
    federation.domain(A).call(domain -> domain.operator().overrideRecovery());
    federation.heal(B);
    federation.await(
        "the copy is stopped",
        () -> !federation.domain(B).leader().domain().inspector().status().stopped().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {CAT, LATE})
  void someoneWhoWasInvitedSinceIsNotDenied(String guest) {
    OpenConversation restored = federation.user(ALICE).open(PAD);
    restored.edit(editor -> editor.setParticipant(guest, Role.READER));
    federation.await("it is saved", () -> restored.saveState() == SaveState.SAVED);

    assertThat(answers(guest, PAD)).containsOnly("unavailable");
    RawClient client = open(guest, pad());
    federation.runFor(ofSeconds(5));
    assertThat(client.received(ServerMessage::hasStatus).getLast().getStatus().getState())
        .isEqualTo(Status.State.STOPPED);
  }

  @ParameterizedTest
  @ValueSource(strings = {EVE, LATE})
  void aStrangerIsDeniedAsForANameThatDoesNotExist(String stranger) {
    for (String id : List.of(PAD, NOTHING)) {
      assertThat(answers(stranger, id)).containsOnly("not_found");
      RawClient eve = open(stranger, pad().setConversation(id));
      federation.runFor(ofSeconds(1));
      assertThat(closings(eve)).containsExactly(Closed.Cause.NOT_FOUND);
      assertThat(eve.received(ServerMessage::hasStatus)).isEmpty();
    }
  }

  @Test
  void andLikewiseWaitsWhileTheHostIsAway() {
    federation.linkDown(A);
    federation.runFor(ofSeconds(3));
    for (String id : List.of(PAD, NOTHING)) {
      assertThat(answers(EVE, id)).containsOnly("unavailable");
      RawClient eve = open(EVE, pad().setConversation(id));
      federation.runFor(ofSeconds(5));
      assertThat(closings(eve)).isEmpty();
    }
  }

  /** To a read, and to a write. */
  private List<String> answers(String address, String id) {
    return List.of(
        answer(reads(address).document(id, Conversation::version)),
        answer(write(address, "one").apply(id, insertAt(1, 0))));
  }
}
