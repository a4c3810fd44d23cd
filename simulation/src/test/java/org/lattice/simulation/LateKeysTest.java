package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.trust.Signer;
import org.lattice.trust.testing.TestFederation;

/** One node does not get its domain's new key, nor the list that revokes the old one. */
class LateKeysTest extends Story {
  @Test
  void itDoesNotGoOnLeading() {
    federation.domain(B).found();
    // The same seed makes the same roots and first keys, and this copy is never changed.
    var oldFiles = new TestFederation(1, federation.trust().keyring(B).own().issuedMillis());
    List.of(A, B, C).forEach(oldFiles::keyring);
    SimulatedDomain domain = federation.domain(B);
    SimulatedNode late = domain.nodes().getFirst();
    late.setKeyring(oldFiles.keyring(B));
    late.restart();
    OpenConversation alice = startPad(BOB);
    OpenConversation bob = federation.user(BOB).open(PAD);
    while (!domain.leader().equals(late)) {
      domain.leader().replica().stepDown();
      federation.runFor(ofSeconds(2));
    }

    Signer old = federation.trust().keyring(B).own();
    federation.trust().rotate(B);
    federation.trust().revoke(old, late.process().wallMillis());
    User.type(bob, "hi");
    awaitText(alice, ">hi", ofSeconds(15));
    long term = domain.leader().replica().status().term();
    federation.runFor(ofMinutes(1));
    assertThat(domain.leader()).isNotEqualTo(late);
    assertThat(domain.leader().replica().status().term()).isEqualTo(term);
  }
}
