package org.lattice.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.client.OpenConversation;
import org.lattice.document.Controls;
import org.lattice.document.Group;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;

/** Dan and Eve take part through their domains' groups. A ban must hold wherever a removal does. */
class BansTest extends CallStory {
  private static final String DAN = "dan@a.test";
  private static final String EVE = "eve@b.test";

  @BeforeEach
  void addGroups() {
    List.of(DAN, EVE).forEach(federation::enrol);
    save(new Op.SetParticipant(BOB, Role.OWNER));
    save(new Op.SetParticipant(Group.all(A), Role.EDITOR));
    assertThat(answer(write(BOB, "all").apply(PAD, add(Group.all(B))))).isEqualTo("ok");
  }

  @Test
  void aWriteDoesNotOvertakeAHeldBan() {
    OpenConversation bob = federation.user(BOB).open(PAD);
    User.type(bob, "k");
    federation.runFor(ofSeconds(2));
    long before = alice.version();
    federation.linkDown(A);
    for (int n = 0; n < 100; n++) {
      User.type(bob, "k");
      federation.runFor(ofMillis(50));
    }
    bob.edit(editor -> editor.ban(DAN, true));
    federation.runFor(ofSeconds(1));
    var secret = post(BOB, "secret", "A secret.");
    federation.runFor(ofSeconds(1));
    federation.heal(A);

    assertThat(((Outcome.Saved) await(secret)).version()).isEqualTo(before + 102);
  }

  @Test
  void aSuccessorHeedsAnOwnersHeldBanAndSoDoesItsRepeat() {
    federation.linkDown(A);
    var ban = new Change.Plain(List.of(Controls.ban(EVE, true)));
    assertThat(await(write(BOB, "ban").apply(PAD, ban))).isEqualTo(new Outcome.Held());

    Successor next = successor();
    Outcome first = await(next.run());

    Role role =
        await(reads(BOB).document(next.id(), read -> requireNonNull(read.role(Group.all(B)))));
    assertThat(role).isEqualTo(Role.EDITOR);
    assertThat(read(EVE, next.id())).isEqualTo("not_found");
    assertThat(await(successor().run())).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreOverOldDataRepeatsABanThatNoOtherDomainHasUnlessItWasLifted(boolean lifted) {
    ByteString backup = backUp(A);
    federation.linkDown(B);
    save(Controls.ban(DAN, true));
    if (lifted) {
      save(Controls.ban(DAN, false));
    }
    federation.runFor(ofMinutes(2)); // The link gives up what it had on its way.

    federation.domain(A).restoreOverOldData(backup);
    federation.heal(B);
    federation.runFor(ofSeconds(60));

    assertThat(read(ALICE, PAD)).isEqualTo("ok");
    assertThat(read(DAN, PAD)).isEqualTo(lifted ? "ok" : "not_found");
  }

  private Successor successor() {
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), "key", 0, true);
    SimulatedNode node = nodeOf(BOB);
    var wish = new Successor.Wish(PAD, null, null, null);
    return new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE);
  }

  private static Change add(String group) {
    return new Change.Plain(List.of(new Op.SetParticipant(group, Role.EDITOR)));
  }

  private String read(String address, String id) {
    return answer(reads(address).document(id, _ -> true));
  }
}
