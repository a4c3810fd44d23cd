package org.lattice.simulation.field;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.domain.admin.Inspector;
import org.lattice.protocol.Leaves;
import org.lattice.simulation.Federation;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.trust.Signer;
import org.lattice.trust.testing.TestFederation;

/** A host gets back history whose heads bear a key that it has revoked from before them. */
class RestoreAfterRevocationTest {
  private static final String A = "a.test";
  private static final String B = "b.test";
  private static final String C = "c.test";
  private static final String PAD = "a.test/pad";

  private final Federation federation = Federation.of(1, A, B, C);
  private final SimulatedDomain host = federation.domain(A);
  private final TestFederation trust = federation.trust();
  private final Signer old = trust.keyring(A).own();
  private final OpenConversation bob;
  private final ByteString backup;

  RestoreAfterRevocationTest() {
    var alice = federation.user("alice@a.test");
    alice.create("pad", ">", List.of("bob@b.test", "carol@c.test"));
    bob = federation.user("bob@b.test").open(PAD);
    backup = host.call(_ -> host.backUp(host.leader()));
    alice.client().disconnect();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterHeadThatCountsCoversThem(boolean oneFollowerLags) {
    writeBlocks(bob, 3);
    if (oneFollowerLags) {
      federation.linkDown(C);
    }
    rotate();
    writeBlocks(bob, 2);
    trust.revoke(old, 0);

    host.restore(backup, 3);
    federation.heal(C);

    awaitRecovered(bob, 6);
  }

  @Test
  void withoutOneTheRecoveryWaitsUntilTheRootAcknowledgesTheLast() {
    writeBlocks(bob, 3);
    federation.linkDown(A);
    rotate();
    trust.revoke(old, 0);

    host.restore(backup, 3);
    federation.heal(A);
    federation.runFor(ofMinutes(5));

    assertThat(federation.user("alice@a.test").open(PAD).version()).isEqualTo(1);
    assertThat(status().unreported()).containsExactlyInAnyOrder(B, C);
    assertThat(status().peers()).allMatch(peer -> peer.lastError().contains("revoked key"));
    trust.acknowledge(A, Set.of(Leaves.head(PAD, 4, bob.hash())));
    awaitRecovered(bob, 4);
  }

  @Test
  void anAbandonedBranchUnderThatKeyHoldsNothingUp() {
    OpenConversation carol = federation.user("carol@c.test").open(PAD);
    federation.linkDown(B);
    writeBlocks(carol, 2);
    federation.linkDown(C);
    host.restore(backup, 3);
    host.call(domain -> domain.operator().overrideRecovery());
    federation.heal(B);
    writeBlocks(bob, 2);
    rotate();
    writeBlocks(bob, 1);
    trust.revoke(old, 0);

    host.restore(backup, 3);
    federation.heal(C);

    awaitRecovered(bob, 4);
  }

  private void writeBlocks(OpenConversation open, int blocks) {
    for (int i = 0; i < blocks; i++) {
      type(open, "x");
      federation.runFor(ofMinutes(1));
    }
  }

  private void rotate() {
    trust.rotate(A);
    federation.runFor(ofMinutes(1));
  }

  private void awaitRecovered(OpenConversation held, int version) {
    federation.runFor(ofSeconds(5));
    federation.await("all have reported", ofMinutes(5), () -> status().unreported().isEmpty());
    OpenConversation alice = federation.user("alice@a.test").open(PAD);
    assertThat(alice.version()).isEqualTo(version);
    assertThat(alice.hash()).isEqualTo(held.hash());
    type(alice, "!");
    federation.await("it goes on", ofMinutes(1), () -> held.version() == version + 1);
  }

  private Inspector.Status status() {
    return host.leader().domain().inspector().status();
  }
}
