package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.FIRST_MESSAGE;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;

/** How a host lets in what a domain typed while it was away. */
class BacklogTest extends Story {
  private static final int DELTAS = 200;
  private static final int EDITS_PER_DELTA = 10;

  @Test
  void aRoundTakesFewDeltasIfEachHoldsManyEdits() {
    awaitSaved(startPad(BOB));
    List<Long> versions = new ArrayList<>();
    OpenConversation reader =
        federation
            .user(ALICE)
            .open(
                PAD,
                new ConversationListener() {
                  @Override
                  public void updated(OpenConversation pad) {
                    versions.add(pad.version());
                  }
                });
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.linkDown(B);
    federation.runFor(ofSeconds(5));
    for (int i = 0; i < DELTAS; i++) {
      for (int edit = 0; edit < EDITS_PER_DELTA; edit++) {
        bob.edit(editor -> editor.insert(FIRST_MESSAGE, 0, "x"));
      }
      bob.endDelta();
      federation.runFor(ofMillis(50));
    }

    federation.heal(B);
    awaitText(reader, "x".repeat(DELTAS * EDITS_PER_DELTA) + ">");

    // The end of a backlog counts as live typing, and goes at once.
    for (int i = 1; i < versions.size(); i++) {
      assertThat(versions.get(i) - versions.get(i - 1)).isLessThanOrEqualTo(20);
    }
  }
}
