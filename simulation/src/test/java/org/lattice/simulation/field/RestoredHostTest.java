package org.lattice.simulation.field;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.simulation.User.text;
import static org.lattice.simulation.User.type;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.client.SaveState;
import org.lattice.document.Role;
import org.lattice.domain.recovery.Recovery;
import org.lattice.protocol.proto.ClientProto;
import org.lattice.simulation.SimulatedDomain;
import org.lattice.simulation.Story;

/** Field case 6. The checker fails any story in which a version is given out twice. */
class RestoredHostTest extends Story {
  private final SimulatedDomain host = federation.domain(A);
  private final OpenConversation alice = startPad(BOB);
  private final OpenConversation bob = federation.user(BOB).open(PAD);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theHostRecoversItsTailWhileEveryoneTypes(int restoredNodes) {
    writeUpTo(900);
    ByteString backup = backUp(host);
    writeUpTo(1000);

    host.restore(backup, restoredNodes);
    for (int i = 0; i < 50; i++) {
      type(alice, "y");
      type(bob, "y");
      federation.runFor(ofMillis(100));
    }

    awaitSaved(alice);
    awaitSaved(bob);
    assertThat(checker.history(PAD).head()).isGreaterThan(1000);
    awaitText(bob, ">" + "x".repeat(999) + "y".repeat(100));
  }

  @Test
  void editsWaitForAFollowerThatCannotBeReached() {
    ByteString backup = backUp(host);
    writeUpTo(10);
    federation.linkDown(B);
    host.restore(backup, 3);

    OpenConversation late = federation.user(ALICE).open(PAD);
    type(late, "late");
    federation.runFor(Duration.ofMinutes(1));
    assertThat(late.saveState()).isEqualTo(SaveState.ON_DEVICE);
    assertThat(late.status().getState()).isEqualTo(ClientProto.Status.State.STOPPED);
    assertThat(host.leader().domain().inspector().status().unreported()).containsExactly(B);

    federation.heal(B);
    awaitText(bob, ">late" + "x".repeat(9));
  }

  @Test
  void editsWaitUntilTheDirectoryHasSaidWhoMayHoldTheTail() {
    ByteString backup = backUp(host);
    writeUpTo(10);
    host.beforeEachRestore(() -> federation.trust().forgetDirectory(A));
    host.restore(backup, 3);

    OpenConversation late = federation.user(ALICE).open(PAD);
    type(late, "late");
    federation.runFor(Duration.ofMinutes(1));
    assertThat(host.leader().domain().inspector().status().unreported())
        .containsExactly(Recovery.UNREAD_DIRECTORY);

    federation.trust().readDirectory(A);
    awaitText(bob, ">late" + "x".repeat(9));
  }

  @Test
  void theTailIsRecoveredFromAMemberThatJoinedAfterTheBackup() {
    federation.user(ALICE).create("other", ">", List.of(CAROL));
    restoreWhileOnlyANewMemberHasTheTail();
    federation.runFor(Duration.ofMinutes(1));
    assertThat(bob.saveState()).isEqualTo(SaveState.HELD);

    federation.heal(C);
    awaitText(bob, ">earlytail");
  }

  @Test
  void editsWaitForADomainThatWasFirstMetAfterTheBackup() {
    restoreWhileOnlyANewMemberHasTheTail();
    federation.runFor(Duration.ofMinutes(3));
    assertThat(bob.saveState()).isEqualTo(SaveState.HELD);
    assertThat(host.leader().domain().inspector().status().unreported()).containsExactly(C);

    federation.heal(C);
    awaitText(bob, ">earlytail");
  }

  @Test
  void aConversationCreatedAfterTheBackupComesBack() {
    ByteString backup = backUp(host);
    OpenConversation newer = federation.user(ALICE).create("newer", "new", List.of(BOB));
    converge();
    host.restore(backup, 3);

    type(newer, "er");
    awaitText(federation.user(BOB).open(newer.id()), "newer");
  }

  @Test
  void theOperatorMayGoOnWithoutAFollower() {
    ByteString backup = backUp(host);
    federation.linkDown(B);
    host.restore(backup, 3);
    type(alice, "on");

    host.call(domain -> domain.operator().overrideRecovery());
    awaitSaved(alice);
    federation.heal(B);
    awaitText(bob, ">on");
  }

  @Test
  void aRestoredFollowerCatchesUpAndRepeatsNothing() {
    federation.linkDown(B);
    type(bob, "once");
    federation.await("it is held", () -> bob.saveState() == SaveState.HELD);
    ByteString backup = backUp(federation.domain(B));
    federation.heal(B);
    awaitText(alice, ">once");
    type(alice, " more");
    converge();

    federation.domain(B).restore(backup, 1);
    type(bob, "!");
    awaitSaved(bob);
    awaitText(alice, text(bob));
    assertThat(text(alice)).containsOnlyOnce("once").contains(" more", "!");
  }

  /** That member, c.test, cannot be reached, and bob types at once. */
  private void restoreWhileOnlyANewMemberHasTheTail() {
    ByteString backup = backUp(host);
    federation.linkDown(B);
    alice.edit(edit -> edit.setParticipant(CAROL, Role.EDITOR));
    type(alice, "tail");
    federation.await("only c.test has it", () -> checker.history(PAD).stored(C) == 2);
    federation.linkDown(C);

    host.restore(backup, 3);
    federation.heal(B);
    type(bob, "early");
  }

  private void writeUpTo(int version) {
    for (long next = alice.version(); next < version; next++) {
      type(alice, "x");
    }
    federation.await("bob has it", () -> bob.version() == version);
  }

  private ByteString backUp(SimulatedDomain domain) {
    return domain.call(_ -> domain.backUp(domain.leader()));
  }
}
