package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.RefusedTexts;

/** Known issues. Each test ends with what would be right, and passes only while that fails. */
class OpenFaultsTest extends CallStory {
  @Test
  void aRefusedInvitationIsListedForOtherDevices() {
    var invitation = new Change.Plain(List.of(new Op.SetParticipant("typo@a.test", Role.EDITOR)));
    assertThat(answer(write(BOB, "1").apply(PAD, invitation))).isEqualTo("unknown_account");

    var page = await(new RefusedTexts(nodeOf(BOB).domain(), BOB).list());

    stillFails(() -> assertThat(page.texts()).hasSize(1));
  }

  @Test
  void titlesThatCrossAreMerged() {
    var bob = federation.user(BOB).open(PAD);
    alice.edit(edit -> edit.setAttribute("title", "Big plan"));
    bob.edit(edit -> edit.setAttribute("title", "plan B"));
    federation.await("both are saved", () -> alice.version() == 3);

    stillFails(
        () -> assertThat(alice.document().attributes().get("title")).contains("Big", "plan B"));
  }

  static void stillFails(ThrowingCallable rightValue) {
    assertThatThrownBy(rightValue).isInstanceOf(AssertionError.class);
  }
}
