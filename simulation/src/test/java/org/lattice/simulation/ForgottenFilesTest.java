package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.Sharing.noise;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;

/** Release 0.4.0 deleted the row that says that a file is due, if nobody offered it at once. */
class ForgottenFilesTest {
  private static final String ALICE = "alice@a.test";
  private static final String EVE = "eve@a.test";
  private static final String BOB = "bob@b.test";
  private static final String DIGEST = Sharing.digestOf(noise(100));

  private final Federation federation =
      Federation.of(1, Federation.Options.PRODUCTION, List.of("a.test", "b.test"));
  private final OpenConversation alice = federation.user(ALICE).create("pad", ">", List.of(BOB));
  private final Sharing pad = new Sharing(federation, alice.id());

  @BeforeEach
  void nameAFileThatNobodyHasYet() {
    federation.enrol(BOB);
    pad.name(ALICE, DIGEST);
    federation.runFor(ofSeconds(3));
  }

  @Test
  void itIsFoundInTheHistoryAfterTheUpgrade() {
    alice.edit(editor -> editor.delete(User.FIRST_MESSAGE, 0, 1));
    forget("b.test", pad);

    uploadAndUpgrade();

    assertThat(pad.rows(BOB, Keys.FILE)).isOne();
  }

  @Test
  void aSuccessorGetsItFromItsOriginButAnOutsiderWhoClaimsThatOriginDoesNot() {
    Sharing next = pad.succeed(ALICE, "next");
    OpenConversation eve =
        federation
            .user(EVE)
            .client()
            .create(
                "a.test/false",
                new ConversationListener() {},
                editor ->
                    editor
                        .setAttribute("origin", alice.id() + "#2#00")
                        .addMessage(User.FIRST_MESSAGE, 0));
    federation.runFor(ofSeconds(1));
    Sharing pretender = new Sharing(federation, eve.id());
    pretender.name(EVE, DIGEST);
    forget("a.test", next);
    forget("a.test", pretender);

    uploadAndUpgrade();

    assertThat(next.rows(ALICE, Keys.FILE)).isOne();
    assertThatThrownBy(() -> pretender.download(EVE, DIGEST)).hasMessageContaining("No server");
  }

  @Test
  void whoeverAsksNeedNotWaitForThat() {
    Sharing next = pad.succeed(BOB, "next");
    alice.edit(editor -> editor.delete(User.FIRST_MESSAGE, 0, 1));
    forget("b.test", pad);
    assertThatThrownBy(() -> pad.download(BOB, DIGEST)).hasMessageContaining("No server");

    var _ = pad.upload(ALICE, noise(100));
    federation.runFor(ofSeconds(10));

    assertThat(next.download(BOB, DIGEST)).isEqualTo(DIGEST);
  }

  @Test
  void thisReleaseForgetsNoneOfASuccessors() {
    Sharing next = pad.succeed(ALICE, "next");
    assertThatThrownBy(() -> next.download(ALICE, DIGEST)).hasMessageContaining("No server");

    var _ = pad.upload(BOB, noise(100));

    federation.await("it has come", ofMinutes(5), () -> next.rows(ALICE, Keys.FILE) == 1);
  }

  private void forget(String domain, Sharing in) {
    federation.runFor(ofSeconds(15));
    var command =
        Stored.write(
            List.of(
                Stored.delete(Keys.FILE_DUE.of(in.conversation(), DIGEST)),
                Stored.delete(Keys.FILE_STOCKTAKING.of())));
    federation
        .domain(domain)
        .call(node -> requireNonNull(node.services()).leadership().request(command));
  }

  private void uploadAndUpgrade() {
    var _ = pad.upload(ALICE, noise(100));
    for (SimulatedDomain domain : federation.domains()) {
      domain.nodes().forEach(SimulatedNode::kill);
      domain.nodes().forEach(SimulatedNode::restart);
    }
    federation.runFor(ofMinutes(2));
  }
}
