package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.protocol.testing.ScriptedHistory.insert;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Delta;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.admin.Inspector;
import org.lattice.protocol.Leaves;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.protocol.export.ExportPages;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.Submission;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.Audits;
import org.lattice.simulation.SimulatedNode;
import org.lattice.trust.Signer;

/** History outlives its keys, and an ended key vouches for nothing new. */
class KeyLifetimeTest extends HostileStory {
  private static final int PAST_THE_GRACE_SECONDS = 400;

  /** Field case 3. */
  @Test
  void historySignedWithRetiredKeysVerifiesEverywhere() throws Exception {
    trust.expire(A, evil.wallMillis() + 60_000);
    Signer retired = trust.expire(B, evil.wallMillis() + 60_000);
    OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB));
    OpenConversation early = user(BOB, 0).open(alice.id());
    type(early, "old");
    pause(20);
    List.of(A, B).forEach(trust::rotate);
    pause(PAST_THE_GRACE_SECONDS);
    OpenConversation bob = user(BOB, 1).open(alice.id());
    type(bob, " new");
    awaitText(alice, ">old new");

    federation.enrol(CAROL);
    alice.edit(edit -> edit.setParticipant(CAROL, Role.EDITOR));
    pause(1);
    assertThat(text(user(CAROL, 0).open(alice.id()))).isEqualTo(">old new");

    for (String domain : List.of(A, B, C)) {
      federation.domain(domain).nodes().forEach(SimulatedNode::restart);
      Inspector.Export export =
          federation.domain(domain).call(node -> node.inspector().export(alice.id(), 0));
      byte[] file =
          ExportPages.encode(
              alice.id(),
              export.signers(),
              export.vouchings(),
              export.segments(),
              export.end(),
              true);
      ExportAudit audit =
          ExportAudit.of(new ByteArrayInputStream(file), trust.keyring(C), evil.wallMillis());
      assertThat(audit.document().hash()).isEqualTo(alice.hash());
      assertThat(export.signers()).contains(retired.info());
    }
    pause(10);
  }

  /** Field case 3. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostTakesNoDeltaNewlySignedWithAnEndedKey(boolean revoked) {
    OpenConversation pad = user(ALICE, 0).create("pad", ">", List.of(EVE));
    Signer key = endSoon(EVIL, revoked);
    Submission.Builder late = submission(pad, Forgery.TEXT);
    trust.rotate(EVIL);
    evil.greet(A);
    pause(10);

    evil.send(A, Packet.newBuilder().addSignerInfos(key.info()).setSubmission(late));
    awaitBlame(A, EVIL, "expired or revoked key");

    evil.send(A, Packet.newBuilder().setSubmission(submission(pad, "again")));
    awaitText(pad, "again>");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerTakesNoEntryNewlySignedWithAnEndedKey(boolean revoked) {
    endSoon(C, revoked);
    ScriptedHistory pad = evesPad("pad");
    pause(PAST_THE_GRACE_SECONDS);
    evil.shelve(B, pad, 1);
    OpenConversation bob = user(BOB, 0).open(pad.id());
    assertThat(text(bob)).isEqualTo("hi>");

    evil.publish(B, pad.type(CAROL, Forgery.TEXT), 2);

    assertThat(awaitStop(B, pad.id()).reason()).contains("version 3", "expired or revoked");
    pause(10);
    assertThat(bob.version()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editsWaitWhileTheirDomainHasNoValidKey(boolean revoked) {
    OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(CAROL));
    OpenConversation carol = user(CAROL, 0).open(alice.id());
    endSoon(C, revoked);
    pause(10);

    type(carol, "later");
    awaitBlame(A, C, revoked ? "is revoked" : "expired at");
    pause(30);
    assertThat(carol.saveState()).isEqualTo(SaveState.HELD);

    trust.rotate(C);
    awaitText(alice, ">later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAHostStoredWithoutAValidKeyVerifiesOnceItHasOne(boolean revoked) throws Exception {
    OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, CAROL));
    OpenConversation bob = user(BOB, 0).open(alice.id());
    endSoon(A, revoked);
    pause(PAST_THE_GRACE_SECONDS);
    type(alice, "late");
    pause(60);
    assertThatThrownBy(() -> audit(A, alice)).hasMessageContaining("expired or revoked");

    trust.rotate(A);
    federation.await("the follower catches up", () -> text(bob).equals(">late"));
    for (String domain : List.of(A, B)) {
      assertThat(audit(domain, alice).document().hash()).isEqualTo(alice.hash());
    }
    pause(40);
  }

  @Test
  void aStoppedFollowerGoesOnOnceTheAuthorsRootAcknowledgesTheEntry() {
    endSoon(C, true);
    ScriptedHistory pad = evesPad("pad");
    evil.publish(B, pad, 0);
    OpenConversation bob = user(BOB, 0).open(pad.id());
    pause(PAST_THE_GRACE_SECONDS);
    evil.publish(B, pad.type(CAROL, "late "), 2);
    assertThat(awaitStop(B, pad.id()).reason()).contains("version 3", "expired or revoked");

    trust.acknowledge(C, Set.of(Leaves.delta(pad.id(), pad.at(3).entry().delta())));

    awaitText(bob, "late hi>");
  }

  private ExportAudit audit(String domain, OpenConversation open) throws Exception {
    return Audits.of(federation, federation.domain(domain).leader(), open.id(), trust.keyring(C));
  }

  /** Leaves the domain with a key that ends in five seconds. */
  private Signer endSoon(String domain, boolean revoked) {
    long end = evil.wallMillis() + 5000;
    Signer key = revoked ? trust.rotate(domain) : trust.expire(domain, end);
    if (revoked) {
      trust.revoke(key, end);
    }
    return key;
  }

  private Submission.Builder submission(OpenConversation pad, String text) {
    Delta delta =
        Delta.of(
            new WriterId(EVE, 1), 1, 1, pad.hash(), ByteString.EMPTY, List.of(insert(0, text)));
    return ScriptedDomain.submission(pad.id(), List.of(delta), trust.keyring(EVIL));
  }
}
