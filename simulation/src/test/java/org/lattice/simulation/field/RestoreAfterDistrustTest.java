package org.lattice.simulation.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.lattice.client.OpenConversation;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.trust.testing.TestFederation;

/** A host gets back what it signed, though it has since stopped trusting one of the authors. */
class RestoreAfterDistrustTest {
  private static final String A = "a.test";
  private static final String C = "c.test";
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, A, "b.test", C);
  private final SimulatedDomain host = federation.domain(A);
  private final TestFederation trust = federation.trust();
  private ByteString backup = ByteString.EMPTY;

  enum Distrust {
    ROOT_REMOVED,
    ROOT_MISSING,
    ROOT_REPLACED,
    KEY_REVOKED_FROM_THE_START
  }

  @ParameterizedTest
  @EnumSource
  void everyonesVersionsComeBack(Distrust distrust) {
    OpenConversation bob = writeAfterTheBackup();
    switch (distrust) {
      case ROOT_REMOVED -> trust.removeRoot(A, C);
      case ROOT_MISSING -> trust.lackRoot(A, C);
      case ROOT_REPLACED -> {
        trust.removeRoot(A, C);
        trust.addOtherRoot(A, C);
      }
      case KEY_REVOKED_FROM_THE_START -> trust.revokeOnlyAt(A, trust.keyring(C).own(), 0);
    }

    host.restore(backup, 3);

    federation.runFor(Duration.ofSeconds(10));
    assertRecovered(bob);
  }

  /** Such a signature cannot be told from one that the follower put in its place. */
  @Test
  void aRecoveryThatLacksAnAuthorsEarlierRootSaysSoAndGoesOnOnceItIsAdded() {
    OpenConversation bob = writeAfterTheBackup();
    trust.lackRoot(A, C);
    trust.addOtherRoot(A, C);

    host.restore(backup, 3);

    federation.runFor(Duration.ofMinutes(1));
    assertThat(host.leader().domain().inspector().status().peers())
        .filteredOn(peer -> peer.domain().equals("b.test"))
        .singleElement()
        .satisfies(peer -> assertThat(peer.lastError()).contains("an earlier root of c.test"));
    trust.addRoot(A, C);
    federation.runFor(Duration.ofMinutes(1));
    assertRecovered(bob);
  }

  @Test
  @ExpectedToFail(
      value = "33.2: a root that the host lacks looks like one that the follower made",
      withExceptions = AssertionError.class)
  void aRecoveryNeedsNoEarlierRootOfAnAuthor() {
    OpenConversation bob = writeAfterTheBackup();
    trust.lackRoot(A, C);
    trust.addOtherRoot(A, C);

    host.restore(backup, 3);
    federation.runFor(Duration.ofMinutes(1));

    assertRecovered(bob);
  }

  private OpenConversation writeAfterTheBackup() {
    var user = federation.user("alice@a.test");
    user.create("pad", ">", List.of("bob@b.test", "carol@c.test"));
    OpenConversation bob = federation.user("bob@b.test").open(PAD);
    backup = host.call(_ -> host.backUp(host.leader()));
    user.client().disconnect();
    trust.rotate(C);
    federation.runFor(Duration.ofSeconds(5));
    type(federation.user("carol@c.test").open(PAD), "c");
    federation.await("carol's is saved", () -> bob.version() == 2);
    type(bob, "b");
    federation.await("bob's is saved", () -> bob.version() == 3);
    federation.linkDown(C);
    return bob;
  }

  private void assertRecovered(OpenConversation bob) {
    assertThat(host.leader().domain().inspector().status().unreported()).doesNotContain("b.test");
    OpenConversation alice = federation.user("alice@a.test").open(PAD);
    federation.await("alice has them", () -> alice.version() == 3);
    assertThat(text(alice)).isEqualTo(text(bob));
  }
}
