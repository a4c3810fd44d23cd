package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;

/** Bob dismisses a conversation before his server has heard of a change of his role. */
class CrossedDismissalTest extends CallStory {
  private static final String NEW_TOKEN = "alice.another-secret-for-the-simulation";
  private static final Change LEAVE = new Change.Plain(List.of(new Op.RemoveParticipant(BOB)));

  @Test
  void aNewLeaderHandsItBackWithoutAnyCall() {
    dismissWhileTheHostIsAway();
    federation.domain(B).leader().kill();
    federation.heal(A);
    federation.runFor(ofSeconds(30));

    assertThat(roles()).isEqualTo(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR));
  }

  @Test
  void aRepeatIsSavedAndLeavesNoSecondTimeEvenAfterARestore() {
    federation.account(BOB);
    ByteString backup = backUp(B);
    dismissWhileTheHostIsAway();
    federation.heal(A);
    Outcome first = await(repeat());
    assertThat(first).isInstanceOf(Outcome.Saved.class).isEqualTo(await(repeat()));

    save(new Op.SetParticipant(BOB, Role.EDITOR));
    federation.domain(B).restore(backup, SimulatedDomain.NODES);
    federation.runFor(ofSeconds(20));

    assertThat(await(repeat())).isEqualTo(first);
    assertThat(roles()).containsKey(BOB);
  }

  @Test
  void oneWhoHasWrittenIsRefused() {
    assertThat(answer(post(BOB, "hello", "Hello."))).isEqualTo("ok");
    dismissWhileTheHostIsAway();
    federation.heal(A);

    assertThat(answer(repeat())).isEqualTo("last_owner");
    assertThat(roles()).containsEntry(BOB, Role.OWNER);
  }

  @ParameterizedTest
  @EnumSource(names = {"EDITOR", "READER"})
  void aLastOwnerWhoWasDemotedLeavesWithoutAnHeir(Role role) {
    dismissAcrossADemotionTo(role);
    federation.heal(A);

    assertThat(await(repeat())).isInstanceOf(Outcome.Saved.class).isEqualTo(await(repeat()));
    assertThat(roles()).isEqualTo(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandBackThatCrossesAnotherChangeIsMendedToo(boolean leaderDies) {
    dismissAcrossADemotionTo(Role.EDITOR);
    List<WriterId> dismissal = heldWriters();
    setRelay(400, Double.POSITIVE_INFINITY);
    federation.heal(A);
    federation.await("the hand-back is held", () -> !dismissal.containsAll(heldWriters()));
    saveAsAliceAgain(
        "promote",
        new Op.SetParticipant(BOB, Role.OWNER),
        new Op.SetParticipant(ALICE, Role.EDITOR));
    if (leaderDies) {
      federation.domain(B).leader().restart();
      federation.runFor(ofSeconds(5));
    }

    Outcome first = await(repeat());
    assertThat(first).isInstanceOf(Outcome.Saved.class);
    assertThat(roles()).isEqualTo(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR));

    saveAsAliceAgain("invite", new Op.SetParticipant(BOB, Role.EDITOR));
    federation.runFor(ofSeconds(10));
    assertThat(await(repeat())).isEqualTo(first);
    assertThat(roles()).containsKey(BOB);
  }

  private List<WriterId> heldWriters() {
    var ledger = requireNonNull(federation.domain(B).leader().domain().services()).ledger();
    return List.copyOf(ledger.conversation(PAD).outbox().writers());
  }

  private void dismissAcrossADemotionTo(Role role) {
    save(new Op.SetParticipant(BOB, Role.OWNER));
    var _ = federation.domain(A).call(root -> root.accounts().disable("alice"));
    federation.runFor(ofSeconds(10));
    federation.linkDown(A);
    var _ = federation.domain(A).call(root -> root.accounts().enable("alice"));
    var account = new AccountLists.NewAccount("alice", null, NEW_TOKEN);
    var _ = federation.domain(A).call(root -> root.accounts().lists().put(List.of(account)));
    saveAsAliceAgain("demote", new Op.SetParticipant(BOB, role));
    dismiss();
  }

  private void saveAsAliceAgain(String key, Op... ops) {
    var caller = new Write.Caller(ALICE, NEW_TOKEN, key, 5000);
    var write = new Write(nodeOf(ALICE).domain(), nodeOf(ALICE).process(), caller);
    assertThat(answer(write.apply(PAD, new Change.Plain(List.of(ops))))).isEqualTo("ok");
  }

  private void dismissWhileTheHostIsAway() {
    federation.linkDown(A);
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new Op.SetParticipant(ALICE, Role.EDITOR));
    dismiss();
  }

  private void dismiss() {
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), "dismiss", 0);
    var write = new Write(nodeOf(BOB).domain(), nodeOf(BOB).process(), caller);
    assertThat(await(write.apply(PAD, LEAVE))).isInstanceOf(Outcome.Held.class);
  }

  private CompletableFuture<Outcome> repeat() {
    return write(BOB, "dismiss").apply(PAD, LEAVE);
  }

  private Map<String, Role> roles() {
    return await(reads(ANN).document(PAD, document -> Map.copyOf(document.participants())));
  }
}
