package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.lattice.simulation.User.type;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.Client;
import org.lattice.client.ClientListener;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;

/** Bob opens a conversation of thousands without them, and fetches them while they change. */
class CrowdsParticipantsTest extends CallStory implements ConversationListener {
  private final Client client = federation.user(BOB, 1, ClientListener.NONE).client();
  private int loads;

  @Override
  public boolean doesWithoutParticipants() {
    return true;
  }

  @Override
  public void participantsLoaded(OpenConversation conversation) {
    loads++;
  }

  @Test
  void aSmallConversationComesWhole() {
    assertThat(open().document().content()).isEqualTo(alice.document().content());
  }

  @Test
  void aCrowdIsLeftOutOnlyForWhoeverAllowsIt() {
    invite(1500);

    OpenConversation bob = open();
    type(bob, "hello");
    federation.runFor(ofSeconds(2));

    assertThat(bob.hasAllParticipants()).isFalse();
    assertThat(bob.document().participants()).containsExactly(entry(BOB, Role.EDITOR));
    assertThat(bob.document().contentWithoutParticipants())
        .isEqualTo(alice.document().contentWithoutParticipants());
    assertThat(federation.user(ANN).open(PAD).document().participants()).hasSize(1503);
  }

  @Test
  void pagesAddUpToTheListWhilePeopleComeAndGoAndTheSocketFails() {
    invite(5997);
    OpenConversation bob = open();

    for (int i = 0; i < 400; i++) {
      int turn = i;
      alice.edit(
          edit ->
              edit.removeParticipant(guest(turn * 13))
                  .setParticipant(guest(9000 + turn), Role.READER));
      if (i == 200) {
        bob.loadParticipants();
      }
      if (List.of(203, 210).contains(i)) {
        client.disconnect();
        client.connect();
      }
      federation.runFor(ofMillis(2));
    }
    federation.runFor(ofSeconds(10));

    assertThat(loads).isEqualTo(1);
    assertThat(bob.document().participants()).hasSize(6000);
    assertThat(bob.document().content()).isEqualTo(alice.document().content());
  }

  private OpenConversation open() {
    OpenConversation bob = client.open(PAD, this);
    federation.await("it is open", bob::isEditable);
    return bob;
  }

  private void invite(int count) {
    for (int first = 0; first < count; first += 500) {
      int from = first;
      alice.edit(
          edit -> {
            for (int i = from; i < Math.min(count, from + 500); i++) {
              edit.setParticipant(guest(i), Role.READER);
            }
          });
      federation.runFor(ofSeconds(2));
    }
  }

  private static String guest(int number) {
    return "guest" + number + "@elsewhere.test";
  }
}
