package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.document.Op;
import org.lattice.document.PrivateReplies;
import org.lattice.document.Role;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.People;

/** Bob's calls go by a copy that lacks the host's latest changes of participants. */
class StaleCopiesTest extends CallStory {
  private static final String BEA = "bea@b.test";
  private static final String REPLY = "b.test/aside";

  @Test
  void aDismissalMakesNoOwnerOfSomeoneRemoved() {
    handToBob();
    Op leave = new Op.RemoveParticipant(BOB);

    assertThat(crossingRemovalOf(ALICE, PAD, leave)).isEqualTo("removed");

    assertThat(answer(byBob("again", PAD, leave))).isEqualTo("ok");
    assertThat(answer(byBob("again", PAD, leave))).isEqualTo("ok");
    assertThat(roles(ANN)).isEqualTo(Map.of(ANN, Role.OWNER));
  }

  @Test
  void theRepeatOfARefusedDismissalIsKnownThoughItsHeirHasGone() {
    handToBob();
    Op leave = new Op.RemoveParticipant(BOB);
    assertThat(crossingRemovalOf(ALICE, PAD, leave)).isEqualTo("removed");

    assertThat(answer(byBob("crossing", PAD, leave))).isEqualTo("removed");
    assertThat(answer(byBob("crossing", PAD, new Op.RemoveParticipant(ANN))))
        .isEqualTo("key_reused");
    assertThat(answer(byBob("again", PAD, leave))).isEqualTo("ok");
    assertThat(answer(byBob("crossing", PAD, leave))).isEqualTo("removed");
  }

  @Test
  void theRepeatOfASavedDismissalIsKnownThoughItsHistoryComesBackDuringTheCall() {
    federation.account(BOB);
    ByteString backup = backUp(B);
    handToBob();
    slowDown();
    Op leave = new Op.RemoveParticipant(BOB);
    Outcome first = await(byBob("dismiss", PAD, leave));

    federation.domain(B).restore(backup, SimulatedDomain.NODES);

    assertThat(await(byBob("dismiss", PAD, leave)))
        .isInstanceOf(Outcome.Saved.class)
        .isEqualTo(first);
  }

  @Test
  void aNewLastOwnerCanDismissBeforeHisCopyShowsThat() {
    slowDown();
    handToBob();

    assertThat(answer(byBob("dismiss", PAD, new Op.RemoveParticipant(BOB)))).isEqualTo("ok");

    assertThat(roles(ANN)).isEqualTo(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR));
  }

  @Test
  void aDismissalPassesOverSomeoneWhoseRemovalIsHeld() {
    handToBob();

    assertThat(behindHeldRemovalOf(ALICE, new Op.RemoveParticipant(BOB))).isEqualTo("ok");

    assertThat(roles(ANN)).containsOnlyKeys(ANN, BEA).containsValue(Role.OWNER);
  }

  @ParameterizedTest
  @CsvSource({"READER,OWNER", "EDITOR,OWNER", "READER,EDITOR"})
  void aDismissalIgnoresAHeldRemovalThatItsAuthorMayNotMake(Role beas, Role alices) {
    federation.account(BEA);
    save(new Op.SetParticipant(BEA, beas));
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new Op.SetParticipant(ALICE, alices));
    slowDown();
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(ALICE)));
    var held = write(BEA, "removal").apply(PAD, removal);
    federation.runFor(ofMillis(100));

    assertThat(answer(byBob("behind", PAD, new Op.RemoveParticipant(BOB)))).isEqualTo("ok");

    assertThat(answer(held)).isEqualTo("forbidden");
    assertThat(roles(ANN)).isEqualTo(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR, BEA, beas));
  }

  @Test
  void aChangeOfRoleDoesNotUndoAColleaguesHeldRemoval() {
    Op lower = new Op.SetParticipant(ANN, Role.READER);

    assertThat(behindHeldRemovalOf(ANN, lower)).isEqualTo("removed");

    assertThat(roles(ALICE)).doesNotContainKey(ANN);
  }

  @Test
  void aChangeOfRoleBringsNobodyBack() {
    Op lower = new Op.SetParticipant(ANN, Role.READER);

    assertThat(crossingRemovalOf(ANN, PAD, lower)).isEqualTo("removed");

    assertThat(answer(byBob("crossing", PAD, lower))).isEqualTo("removed");
    assertThat(roles(ALICE)).doesNotContainKey(ANN);
  }

  @Test
  void aRepeatIsRecognisedWhoeverIsListedByThen() {
    Op lower = new Op.SetParticipant(ANN, Role.READER);
    Outcome changed = await(byBob("change", PAD, lower));
    save(new Op.RemoveParticipant(ANN));
    federation.runFor(ofSeconds(5));
    Outcome invited = await(byBob("invite", PAD, lower));
    assertThat(await(byBob("change", PAD, lower))).isEqualTo(changed);

    save(new Op.SetParticipant(ANN, Role.EDITOR));
    federation.runFor(ofSeconds(5));

    assertThat(await(byBob("invite", PAD, lower)))
        .isInstanceOf(Outcome.Saved.class)
        .isEqualTo(invited);
  }

  @Test
  void aPrivateReplyTakesNobodyWhoIsOutOfItsParent() {
    startReply();

    assertThat(crossingRemovalOf(ANN, REPLY, new Op.SetParticipant(ANN, Role.EDITOR)))
        .isEqualTo("forbidden");
  }

  @ParameterizedTest
  @CsvSource({"EDITOR,forbidden", "READER,removed"})
  void aPrivateReplyTakesNobodyBackWhomOnlyItsOldCopyLists(Role role, String expected) {
    String reply = "a.test/aside";
    List<Op> ops =
        List.of(
            new Op.SetAttribute(PrivateReplies.PARENT, PAD + "#1"),
            new Op.SetParticipant(BOB, Role.EDITOR),
            new Op.SetParticipant(ANN, Role.EDITOR));
    assertThat(answer(write(ALICE, "reply").create(reply, ops))).isEqualTo("ok");
    save(new Op.RemoveParticipant(ANN));
    slowDown();
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(ANN)));
    assertThat(answer(write(ALICE, "removal").apply(reply, removal))).isEqualTo("ok");

    assertThat(answer(byBob("add", reply, new Op.SetParticipant(ANN, role)))).isEqualTo(expected);

    assertThat(answer(reads(ANN).document(reply, _ -> true))).isEqualTo("not_found");
  }

  @Test
  void oneWhoIsOutOfTheParentAddsNobodyToAPrivateReply() {
    startReply();
    save(new Op.RemoveParticipant(BOB));
    federation.runFor(ofSeconds(5));

    assertThat(answer(byBob("add", REPLY, new Op.SetParticipant("eve@a.test", Role.EDITOR))))
        .isEqualTo("forbidden");
  }

  @Test
  void anOwnerShowsAsDisabledOnlyOnceAnEditorMayTakeOver() {
    SimulatedNode leader = federation.domain(A).leader();
    Ledger ledger = ShardStory.services(leader, 0).ledger();
    var document = ledger.documents().of(ledger.conversation(PAD));

    var _ = leader.domain().accounts().disable("alice");
    federation.await(
        "she shows as disabled",
        () ->
            People.absent(ledger, PAD, document.participants(), document.absent())
                .containsKey(ALICE));

    assertThat(document.isOrphaned()).isTrue();
  }

  private void handToBob() {
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new Op.SetParticipant(ALICE, Role.EDITOR));
  }

  private void slowDown() {
    setRelay(500, 100);
    federation.runFor(ofSeconds(10));
  }

  private void startReply() {
    List<Op> ops = List.of(new Op.SetAttribute(PrivateReplies.PARENT, PAD + "#1"));
    assertThat(answer(write(BOB, "reply").create(REPLY, ops))).isEqualTo("ok");
  }

  private String crossingRemovalOf(String removed, String conversation, Op op) {
    slowDown();
    var bob = write(BOB, "crossing");
    save(new Op.RemoveParticipant(removed));
    String answer = answer(bob.apply(conversation, new Change.Plain(List.of(op))));
    federation.runFor(ofSeconds(5));
    return answer;
  }

  private String behindHeldRemovalOf(String removed, Op op) {
    federation.account(BEA);
    save(new Op.SetParticipant(BEA, Role.EDITOR));
    slowDown();
    var removal = new Change.Plain(List.of(new Op.RemoveParticipant(removed)));
    var beas = write(BEA, "removal").apply(PAD, removal);
    federation.runFor(ofMillis(100));
    String answer = answer(byBob("behind", PAD, op));
    assertThat(answer(beas)).isEqualTo("ok");
    return answer;
  }

  private CompletableFuture<Outcome> byBob(String key, String conversation, Op op) {
    return write(BOB, key).apply(conversation, new Change.Plain(List.of(op)));
  }

  private Map<String, Role> roles(String reader) {
    return await(reads(reader).document(PAD, document -> Map.copyOf(document.participants())));
  }
}
