package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.client.Unsaved;
import org.lattice.document.Role;

/** A program creates a conversation under the name of one in which it is an editor. */
class RefusedCreationTest extends Story {
  private static final String ANN = "ann@a.test";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsInvitationsAreRefusedWithIt(boolean oldHistoryHasCome) {
    OpenConversation old = startPad(ANN);
    federation.enrol(BOB);
    List<String> codes = new ArrayList<>();
    var listener =
        new ConversationListener() {
          @Override
          public void refused(Unsaved lost, String code, String reason) {
            codes.add(code);
          }
        };

    OpenConversation made = federation.user(ANN).client().create(PAD, listener, _ -> {});
    if (oldHistoryHasCome) {
      federation.await("it has come", () -> made.version() > 0);
      assertThat(codes).isEmpty();
    }
    made.invite(BOB, Role.READER);
    federation.runFor(Duration.ofSeconds(10));

    assertThat(old.document().participants()).doesNotContainKey(BOB);
    assertThat(codes).containsExactly("exists", "exists");
  }

  @Test
  void aListenerCannotInviteAgainAsItHearsOfThat() {
    OpenConversation old = startPad(ANN);
    federation.enrol(BOB);
    List<OpenConversation> made = new ArrayList<>();
    List<Boolean> editable = new ArrayList<>();
    var listener =
        new ConversationListener() {
          @Override
          public void refused(Unsaved lost, String code, String reason) {
            editable.add(made.getFirst().isEditable());
            if (editable.equals(List.of(true))) {
              made.getFirst().invite(BOB, Role.READER);
            }
          }
        };

    made.add(federation.user(ANN).client().create(PAD, listener, _ -> {}));
    made.getFirst().invite(BOB, Role.READER);
    federation.runFor(Duration.ofSeconds(10));

    assertThat(old.document().participants()).doesNotContainKey(BOB);
    assertThat(editable).containsExactly(false, false);
  }
}
