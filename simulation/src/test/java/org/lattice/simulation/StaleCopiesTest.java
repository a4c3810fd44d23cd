package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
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
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new Op.SetParticipant(ALICE, Role.EDITOR));
    Op leave = new Op.RemoveParticipant(BOB);

    assertThat(crossingRemovalOf(ALICE, PAD, leave)).isEqualTo("removed");

    assertThat(answer(byBob("again", PAD, leave))).isEqualTo("ok");
    assertThat(answer(byBob("again", PAD, leave))).isEqualTo("ok");
    assertThat(roles(ANN)).isEqualTo(Map.of(ANN, Role.OWNER));
  }

  @Test
  void aDismissalPassesOverSomeoneWhoseRemovalIsHeld() {
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new Op.SetParticipant(ALICE, Role.EDITOR));

    assertThat(behindHeldRemovalOf(ALICE, new Op.RemoveParticipant(BOB))).isEqualTo("ok");

    assertThat(roles(ANN)).containsOnlyKeys(ANN, BEA).containsValue(Role.OWNER);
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
        () -> People.absent(ledger, PAD, document.absent()).containsKey(ALICE));

    assertThat(document.isOrphaned()).isTrue();
  }

  private void startReply() {
    List<Op> ops = List.of(new Op.SetAttribute(PrivateReplies.PARENT, PAD + "#1"));
    assertThat(answer(write(BOB, "reply").create(REPLY, ops))).isEqualTo("ok");
  }

  private String crossingRemovalOf(String removed, String conversation, Op op) {
    setRelay(500, 100);
    federation.runFor(ofSeconds(10));
    var bob = write(BOB, "crossing");
    save(new Op.RemoveParticipant(removed));
    String answer = answer(bob.apply(conversation, new Change.Plain(List.of(op))));
    federation.runFor(ofSeconds(5));
    return answer;
  }

  private String behindHeldRemovalOf(String removed, Op op) {
    federation.account(BEA);
    save(new Op.SetParticipant(BEA, Role.EDITOR));
    setRelay(500, 100);
    federation.runFor(ofSeconds(10));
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
