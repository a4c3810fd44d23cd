package org.lattice.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Op;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.trust.Signer;

/** A host revokes its key from before the last head that it sent. */
class RevokedHeadTest extends CallStory {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowersExportVerifiesOnceItsHostHasANewKey(boolean away) throws Exception {
    typeUpTo(3);
    federation.runFor(ofSeconds(30));
    if (away) {
      federation.domain(B).nodes().forEach(SimulatedNode::losePower);
    }
    replaceHostsKey();
    if (away) {
      federation.runFor(ofSeconds(30));
      federation.domain(B).nodes().forEach(SimulatedNode::restart);
    }
    federation.runFor(ofMinutes(2));
    assertThat(audit(A, PAD).document().version()).isEqualTo(3);

    assertThat(audit(B, PAD).document().version()).isEqualTo(3);
  }

  @Test
  void soDoThoseOfManyConversationsAndOfOneThatItHasLeft() throws Exception {
    User user = federation.user(ALICE);
    List<String> ids = new ArrayList<>(List.of(PAD));
    for (int i = 0; i < 70; i++) {
      ids.add(user.create("other" + i, ">", List.of(BOB)).id());
    }
    save(new Op.RemoveParticipant(BOB));
    save(new Op.SetAttribute("title", "Without Bob"));
    federation.runFor(ofSeconds(30));

    replaceHostsKey();
    federation.runFor(ofMinutes(2));

    for (String id : ids) {
      assertThat(audit(B, id).document().version()).isEqualTo(id.equals(PAD) ? 2 : 1);
    }
  }

  @Test
  void andOneWhoseLastHeadWasStillOnItsWay() throws Exception {
    federation.runFor(ofSeconds(30));
    typeUpTo(2);
    federation.runFor(ofSeconds(5));
    typeUpTo(3);
    Signer old = federation.trust().keyring(A).own();
    federation.trust().rotate(A);
    federation.user(ALICE).create("news", ">", List.of(BOB));
    federation.runFor(ofMinutes(2));

    federation.trust().revoke(old, now() - ofMinutes(10).toMillis());

    assertThat(audit(B, PAD).document().version()).isEqualTo(3);
  }

  private void replaceHostsKey() {
    Signer old = federation.trust().keyring(A).own();
    federation.trust().rotate(A);
    federation.trust().revoke(old, now() - ofMinutes(10).toMillis());
  }

  private long now() {
    return federation.domain(A).leader().process().wallMillis();
  }

  private ExportAudit audit(String domain, String id) throws Exception {
    SimulatedNode node = federation.domain(domain).leader();
    return Audits.of(federation, node, id, federation.trust().keyring(B));
  }
}
