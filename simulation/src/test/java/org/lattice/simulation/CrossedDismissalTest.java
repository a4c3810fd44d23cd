package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Write;

/** Bob dismisses a conversation before his server has heard that he is its last owner. */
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

  private void dismissWhileTheHostIsAway() {
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), "dismiss", 0);
    federation.linkDown(A);
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new Op.SetParticipant(ALICE, Role.EDITOR));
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
