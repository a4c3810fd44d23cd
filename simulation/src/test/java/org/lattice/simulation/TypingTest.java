package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Role;

class TypingTest {
  private final Federation federation = Federation.of(1, "a.test", "b.test", "c.test");

  @Test
  void aKeystrokeCrossesTwoDomains() {
    OpenConversation alice =
        federation.user("alice@a.test").create("pad", "Hi", List.of("bob@b.test", "carol@c.test"));
    OpenConversation bob = federation.user("bob@b.test").open(alice.id());
    OpenConversation carol = federation.user("carol@c.test").open(alice.id());

    type(bob, " there");
    federation.await("carol sees it", () -> carol.version() == 2);

    assertThat(text(carol)).isEqualTo("Hi there");
  }

  @Test
  void aConversationIsPushedEvenIfItsHostNeverHadAParticipant() {
    User alice = federation.user("alice@a.test");
    OpenConversation handedOver =
        alice
            .client()
            .create(
                "a.test/pad",
                new ConversationListener() {},
                edit ->
                    edit.addMessage(User.FIRST_MESSAGE, 0)
                        .setParticipant("bob@b.test", Role.OWNER)
                        .removeParticipant(alice.address()));
    federation.await("it is created", () -> handedOver.version() == 1);
    OpenConversation bob = federation.user("bob@b.test").open(handedOver.id());
    federation.runFor(Duration.ofSeconds(30));

    type(bob, "mine");
    federation.await("it comes back", () -> bob.version() == 2);

    assertThat(text(bob)).isEqualTo("mine");
  }

  @Test
  void typingSurvivesTheHostsLeader() {
    OpenConversation alice =
        federation.user("alice@a.test").create("pad", ">", List.of("bob@b.test"));
    OpenConversation bob = federation.user("bob@b.test").open(alice.id());

    for (int i = 0; i < 2000; i++) {
      type(bob, "x");
      federation.runFor(Duration.ofMillis(10));
      if (i == 700) {
        federation.domain("a.test").leader().kill();
      }
    }
    federation.await("alice sees it all", () -> text(alice).length() == 2001);

    assertThat(text(alice)).isEqualTo(">" + "x".repeat(2000));
  }
}
