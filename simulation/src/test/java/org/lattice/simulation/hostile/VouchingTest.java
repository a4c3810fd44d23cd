package org.lattice.simulation.hostile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.ConversationListener;
import org.lattice.client.OpenConversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.domain.admin.Inspector;
import org.lattice.protocol.VouchedKey;
import org.lattice.protocol.export.ExportAudit;
import org.lattice.protocol.export.ExportPages;
import org.lattice.protocol.proto.ClientProto.Status;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.testing.Forgery;
import org.lattice.protocol.testing.ScriptedHistory;
import org.lattice.simulation.SimulatedNode;
import org.lattice.trust.Keyring;
import org.lattice.trust.Signer;
import org.lattice.trust.UntrustedException;
import org.lattice.trust.proto.TrustProto.Vouching;

/** B has no root for C. Both take part in A's conversations, and in the dishonest host's. */
class VouchingTest extends HostileStory {
  private final List<Status> bobsStatuses = new ArrayList<>();

  @BeforeEach
  void bAndCAreStrangers() {
    trust.lackRoot(B, C);
    trust.lackRoot(C, B);
  }

  @Test
  void aMemberFollowsAnAuthorWhomOnlyTheHostTrusts() throws Exception {
    OpenConversation bob = padThatCarolWroteIn();

    assertThat(bobsStatuses.getLast().getVouchedList()).containsExactly(C);
    assertThat(bobsStatuses.getLast().getState()).isEqualTo(Status.State.LIVE);
    assertThat(trust.keyring(B).domains()).doesNotContain(C);

    assertThat(user(BOB, 1).open(bob.id()).status().getVouchedList()).containsExactly(C);

    // The history carries the vouching, so it outlives restarts and needs no host.
    federation.linkDown(A);
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    pause(5);
    ExportAudit audit = audit(bob, B);
    assertThat(audit.document().hash()).isEqualTo(bob.hash());
    assertThat(audit.vouchedRoots().keySet()).containsExactly(C);
    assertThat(audit(bob, A).vouchedRoots().keySet()).isEmpty();
    federation.heal(A);
    pause(40);
  }

  @Test
  void aHostVouchesAgainOnceItsKeyHasEnded() throws Exception {
    trust.expire(A, evil.wallMillis() + 60_000);
    OpenConversation bob = padThatCarolWroteIn();
    trust.rotate(A);
    pause(500);

    OpenConversation carol = user(CAROL, 0).open(bob.id());
    type(carol, "!");

    awaitText(bob, ">hi!");
    assertThat(audit(bob, B).document().hash()).isEqualTo(bob.hash());
  }

  @Test
  void aVouchingIsRenewedThoughItsAuthorWritesNoMore() throws Exception {
    OpenConversation bob = padThatCarolWroteIn();
    Signer old = trust.keyring(A).own();
    trust.rotate(A);
    long revokedMillis = evil.wallMillis();
    pause(400);
    type(user(CAROL, 0).open(bob.id()), "!");
    awaitText(bob, ">hi!");
    // The list travels by hand, and may reach an auditor first.
    trust.revokeOnlyAt(EVIL, old, revokedMillis);
    trust.lackRoot(EVIL, C);
    assertThat(audit(bob, EVIL).document().hash()).isEqualTo(bob.hash());
  }

  @Test
  void aConflictingRootStopsTheConversationAndWithdrawsNothing() {
    OpenConversation bob = padThatCarolWroteIn();

    trust.addOtherRoot(B, C);
    assertThat(awaitStop(B, bob.id()).reason()).contains(A, "vouched", C);
    type(user(ALICE, 0).open(bob.id()), " more");
    federation.domain(B).nodes().forEach(SimulatedNode::restart);
    pause(60);

    assertThat(stopped(B, bob.id())).isPresent();
    assertThat(bobsStatuses.getLast().getState()).isEqualTo(Status.State.STOPPED);
    assertThat(peer(A, B).stoppedCopies()).isOne();
    assertThat(peer(A, B).settled()).isFalse();
    assertThat(text(bob)).isEqualTo(">hi");
    assertThat(text(user(BOB, 1).open(bob.id()))).isEqualTo(">hi");
    assertThatThrownBy(() -> audit(bob, B)).hasMessageContaining("not trusted");

    trust.addRoot(B, C);
    awaitText(bob, ">hi more");
    federation.await("the host calls B in step again", () -> peer(A, B).settled());
    assertThat(bobsStatuses.getLast().getState()).isEqualTo(Status.State.LIVE);
    assertThat(bobsStatuses.getLast().getVouchedList()).isEmpty();
  }

  @Test
  void noHostBringsBackARootThatTheOperatorRemoved() {
    trust.removeRoot(B, C);
    OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, CAROL));
    OpenConversation bob = user(BOB, 0).open(alice.id());

    type(user(CAROL, 0).open(alice.id()), "hi");

    assertThat(awaitStop(B, alice.id()).reason()).contains("removed");
    assertThat(text(bob)).isEqualTo(">");
  }

  @Test
  void aKnownRevocationCountsAgainstAVouchedKey() {
    OpenConversation bob = padThatCarolWroteIn();
    trust.revokeOnlyAt(B, trust.keyring(C).own(), evil.wallMillis());
    pause(400);

    type(user(CAROL, 0).open(bob.id()), "!");

    assertThat(awaitStop(B, bob.id()).reason()).contains("revoked");
    pause(400);
    assertThat(text(bob)).isEqualTo(">hi");
  }

  @ParameterizedTest
  @ValueSource(strings = {ALICE, BOB})
  void noHostVouchesForTheFollowersOwnDomainOrOneThatItHasARootFor(String victim) throws Exception {
    Keyring forger = trust.untrusted(Names.domainOf(victim));
    ScriptedHistory pad = script(EVIL + "/pad").create(EVE, ">", List.of(ALICE, BOB));
    Delta forged = pad.draft(victim, Forgery.TEXT);
    pad.order(forged, pad.sign(forged, forger));
    trust.addOtherRoot(EVIL, Names.domainOf(victim));
    Packet.Builder word = Packet.newBuilder().addVouchings(vouch(EVIL, forger.own()));
    trust.addRoot(EVIL, Names.domainOf(victim));

    evil.send(B, word);
    pause(1);
    evil.publish(B, pad, 0);

    assertThat(awaitStop(B, pad.id()).reason()).contains("version 2");
    assertThat(head(B, pad.id()).version()).isLessThan(2);
  }

  @Test
  void oneHostsWordDoesNotCountInAnothersConversations() throws Exception {
    padThatCarolWroteIn();
    ScriptedHistory pad = evesPad("pad");

    evil.publish(B, pad, 0);
    assertThat(awaitStop(B, pad.id()).reason()).contains("a key of " + C);

    evil.send(B, Packet.newBuilder().addVouchings(vouch(A, trust.keyring(C).own())));
    pause(30);
    assertThat(head(B, pad.id()).version()).isLessThan(2);

    evil.send(B, Packet.newBuilder().addVouchings(vouch(EVIL, trust.keyring(C).own())));
    federation.await("the host's own word is taken", () -> stopped(B, pad.id()).isEmpty());
    assertThat(head(B, pad.id()).version()).isEqualTo(2);
  }

  private Vouching vouch(String host, Signer signer) throws UntrustedException {
    return VouchedKey.vouch(trust.keyring(host), trust.keyring(host).currentKey(), signer);
  }

  private OpenConversation padThatCarolWroteIn() {
    OpenConversation alice = user(ALICE, 0).create("pad", ">", List.of(BOB, CAROL));
    OpenConversation bob =
        user(BOB, 0)
            .open(
                alice.id(),
                new ConversationListener() {
                  @Override
                  public void statusChanged(Status status) {
                    bobsStatuses.add(status);
                  }
                });
    type(user(CAROL, 0).open(alice.id()), "hi");
    awaitText(bob, ">hi");
    return bob;
  }

  /** Audits B's export with one domain's roots. */
  private ExportAudit audit(OpenConversation open, String auditor) throws Exception {
    Inspector.Export export =
        federation.domain(B).call(node -> node.inspector().export(open.id(), 0));
    byte[] file =
        ExportPages.encode(
            open.id(), export.signers(), export.vouchings(), export.segments(), export.end(), true);
    return ExportAudit.of(
        new ByteArrayInputStream(file), trust.keyring(auditor), evil.wallMillis());
  }
}
