package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.lattice.client.OpenConversation;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Names;
import org.lattice.document.Op;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.document.Standing;
import org.lattice.document.WriterId;
import org.lattice.domain.inbox.InboxQuery;
import org.lattice.domain.inbox.Summary;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.program.Inbox;
import org.lattice.domain.proto.LedgerProto.AccountRow;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.protocol.proto.ClientProto.Closed;
import org.lattice.protocol.proto.ClientProto.ServerMessage;

/** Invitations that nobody is behind, conversations without an owner, and leaving. */
final class InvitationTest extends Story {
  private static final String TYPO = "bobb@b.test";

  private final OpenConversation alice = startPad(BOB, CAROL);

  @Test
  void theHostRefusesAnAccountThatItLacksWhoeverInvitesIt() {
    for (String inviter : List.of(ALICE, BOB)) {
      Told told = new Told();
      invite(federation.user(inviter).open(PAD, told), "alcie@a.test", Role.EDITOR);
      federation.await("an answer", () -> told.saved + told.refusals.size() > 0);

      assertThat(told.refusals).containsExactly(Refusal.UNKNOWN_ACCOUNT);
    }
  }

  @Test
  void aRoleChangeThatCrossesARemovalAddsNobodyButALaterInvitationDoes() {
    Told told = new Told();
    OpenConversation bob = federation.user(BOB).open(PAD, told);
    federation.await("bob has it", bob::isEditable);
    alice.edit(edit -> edit.removeParticipant(CAROL));
    bob.edit(edit -> edit.setParticipant(CAROL, Role.READER));
    federation.runFor(ofSeconds(3));

    assertThat(alice.document().role(CAROL)).isNull();
    assertThat(told.refusals).containsExactly(Refusal.REMOVED);

    bob.edit(edit -> edit.setParticipant(CAROL, Role.EDITOR).setParticipant(CAROL, Role.READER));
    federation.await("carol reads", () -> alice.document().role(CAROL) == Role.READER);
    assertThat(alice.document().attributes()).isEmpty();
  }

  @Test
  void everyMemberLearnsWithinSecondsOfInvitationsThatReachNobody() {
    invite(alice, TYPO, Role.EDITOR);
    invite(alice, "alice@betta.test", Role.EDITOR);
    federation.runFor(ofSeconds(3));

    assertThat(absent(C))
        .isEqualTo(Map.of(TYPO, Standing.UNKNOWN, "alice@betta.test", Standing.UNDELIVERED));
  }

  @Test
  void aNewAccountInheritsNothingUntilItIsInvitedAgain() {
    invite(alice, TYPO, Role.EDITOR);
    federation.runFor(ofSeconds(3));
    federation.enrol(TYPO);
    powerCycle(B, ofSeconds(1));
    federation.runFor(ofSeconds(10));

    Told told = new Told();
    federation.user(TYPO).open(PAD, told);
    RawClient raw = new RawClient(federation, TYPO);
    raw.submit(PAD, retitle(TYPO));
    federation.runFor(ofSeconds(3));

    assertThat(told.closings).containsExactly(Closed.Cause.NOT_FOUND);
    assertThat(inbox(TYPO)).isEmpty();
    assertThat(raw.received(ServerMessage::hasRefused))
        .extracting(message -> message.getRefused().getCode())
        .containsExactly("not_participant");
    assertThat(alice.document().attributes()).isEmpty();
    assertThat(absent(A)).containsOnlyKeys(TYPO);

    invite(alice, TYPO, Role.EDITOR);
    federation.runFor(ofSeconds(3));
    type(federation.user(TYPO).open(PAD), "here");

    awaitText(alice, ">here");
    assertThat(absent(A)).isEmpty();
  }

  @Test
  void anEditorBecomesOwnerOnceEveryOwnerIsUnknownOrDisabled() {
    federation.enrol("olga@b.test");
    alice.edit(
        edit ->
            edit.setParticipant(TYPO, Role.OWNER)
                .setParticipant("olga@b.test", Role.OWNER)
                .setParticipant(ALICE, Role.EDITOR));
    federation.runFor(ofSeconds(3));
    Told told = new Told();
    invite(federation.user(CAROL).open(PAD, told), CAROL, Role.OWNER);
    federation.await("a refusal", () -> told.refusals.contains(Refusal.FORBIDDEN));

    federation.domain(B).call(domain -> domain.accounts().disable("olga"));
    SimulatedNode leader = federation.domain(B).leader();
    leader.losePower();
    federation.runFor(ofSeconds(10));
    leader.restart();
    invite(federation.user(CAROL).open(PAD), CAROL, Role.OWNER);

    federation.await("carol owns it", () -> alice.document().role(CAROL) == Role.OWNER);
    assertThat(absent(A))
        .isEqualTo(Map.of(TYPO, Standing.UNKNOWN, "olga@b.test", Standing.DISABLED));

    federation.domain(B).call(domain -> domain.accounts().enable("olga"));
    federation.runFor(ofSeconds(5));
    assertThat(absent(A)).containsOnlyKeys(TYPO);
  }

  @Test
  void anOwnerWhomAnEarlierReleaseDisabledIsStatedAfterTheUpgrade() {
    AccountRow disabled = AccountRow.newBuilder().setDisabled(true).build();
    federation.enrol("olga@b.test");
    invite(alice, "olga@b.test", Role.OWNER);
    federation.runFor(ofSeconds(3));
    Command asEarlierRelease =
        Stored.write(
            List.of(
                Stored.put(Keys.ACCOUNT.of("olga"), disabled.toByteString()),
                Stored.delete(Keys.SWEPT.of())));
    federation
        .domain(B)
        .call(domain -> domain.call(live -> live.leadership().request(asEarlierRelease)));

    powerCycle(B, ofSeconds(1));
    federation.runFor(ofSeconds(15));

    assertThat(absent(A)).isEqualTo(Map.of("olga@b.test", Standing.DISABLED));
  }

  @Test
  void leavingClearsOnesListWhileTheHostIsDownAndTheDepartureFollows() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    federation.linkDown(A);
    bob.edit(edit -> edit.removeParticipant(BOB));
    federation.runFor(ofSeconds(1));

    assertThat(inbox(BOB)).isEmpty();
    powerCycle(B, ofSeconds(1));
    assertThat(inbox(BOB)).isEmpty();
    assertThat(federation.user(BOB).open(PAD).isClosed()).isTrue();

    federation.heal(A);
    federation.await("the host has it", () -> alice.document().role(BOB) == null);
  }

  @Test
  void aDepartureThatTheHostRefusesBringsTheConversationBack() {
    alice.edit(edit -> edit.setParticipant(BOB, Role.OWNER).setParticipant(ALICE, Role.EDITOR));
    federation.runFor(ofSeconds(1));
    Told told = new Told();
    federation.user(BOB).open(PAD, told).edit(edit -> edit.removeParticipant(BOB));
    federation.await("a refusal", () -> told.refusals.contains(Refusal.LAST_OWNER));

    assertThat(inbox(BOB)).hasSize(1);
  }

  @Test
  void anOutsidersReplyIsAnOrdinaryConversationEvenAfterTheyLeaveIt() {
    String outsider = "mallory@c.test";
    OpenConversation real = federation.user(CAROL).create("real", "psst", List.of(BOB));
    OpenConversation fake = federation.user(outsider).create("fake", "psst", List.of(BOB));
    real.edit(edit -> edit.setAttribute("parent", PAD + "#1"));
    fake.edit(edit -> edit.setAttribute("parent", PAD + "#1"));
    federation.runFor(ofSeconds(3));
    assertThat(list(BOB, PAD)).map(Summary::id).containsExactly("c.test/real");

    fake.edit(edit -> edit.setParticipant(BOB, Role.OWNER).removeParticipant(outsider));
    federation.runFor(ofSeconds(3));

    assertThat(list(BOB, PAD)).map(Summary::id).containsExactly("c.test/real");
    assertThat(inbox(BOB)).hasSize(3).filteredOn(one -> one.parent() != null).hasSize(1);
  }

  private static void invite(OpenConversation open, String address, Role role) {
    open.edit(edit -> edit.setParticipant(address, role));
    open.endDelta();
  }

  private static Delta retitle(String author) {
    return Delta.of(
        new WriterId(author, 7),
        1,
        0,
        Conversation.firstHash(PAD),
        ByteString.EMPTY,
        List.of(new Op.SetAttribute("title", "mine")));
  }

  private Map<String, Standing> absent(String name) {
    return federation
        .domain(name)
        .call(domain -> domain.inspector().read(PAD, document -> Map.copyOf(document.absent())));
  }

  private List<Summary> inbox(String address) {
    return list(address, null);
  }

  private List<Summary> list(String address, @Nullable String parent) {
    return federation
        .domain(Names.domainOf(address))
        .call(domain -> new Inbox(domain, address).list(new InboxQuery("", parent, "", 50)))
        .conversations();
  }
}
