package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;

/** Bob dismisses a conversation before his server has heard of a change of his role. */
class CrossedDismissalTest extends CallStory {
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
    save(new Op.SetParticipant(BOB, Role.OWNER));
    var _ = federation.domain(A).call(root -> root.accounts().disable("alice"));
    federation.runFor(ofSeconds(10));
    federation.linkDown(A);
    var _ = federation.domain(A).call(root -> root.accounts().enable("alice"));
    String token = "alice.another-secret-for-the-simulation";
    var account = new AccountLists.NewAccount("alice", null, token);
    var _ = federation.domain(A).call(root -> root.accounts().lists().put(List.of(account)));
    var caller = new Write.Caller(ALICE, token, "demote", 5000);
    var write = new Write(nodeOf(ALICE).domain(), nodeOf(ALICE).process(), caller);
    var demotion = new Change.Plain(List.of(new Op.SetParticipant(BOB, role)));
    assertThat(answer(write.apply(PAD, demotion))).isEqualTo("ok");
    dismiss();
    federation.heal(A);

    assertThat(await(repeat())).isInstanceOf(Outcome.Saved.class).isEqualTo(await(repeat()));
    assertThat(roles()).isEqualTo(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR));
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
