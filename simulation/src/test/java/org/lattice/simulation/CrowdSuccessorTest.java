package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lattice.document.Controls;
import org.lattice.document.Conversation;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.program.Change;
import org.lattice.domain.program.Outcome;
import org.lattice.domain.program.Successor;
import org.lattice.domain.program.Write;

/** The crowd's domain is away, so it cannot say that they have no accounts. */
class CrowdSuccessorTest extends CallStory {
  private static final String C = "c.test";
  private static final int GUESTS = 12_000;
  private static final String NEXT = "b.test/next";

  private final Map<String, Role> expected =
      new HashMap<>(Map.of(ALICE, Role.OWNER, ANN, Role.EDITOR, BOB, Role.OWNER));

  CrowdSuccessorTest() {
    super(C);
  }

  @BeforeEach
  void invite() {
    federation.linkDown(C);
    alice.edit(editor -> editor.lock(1, true));
    federation.runFor(ofSeconds(3));
    alice.edit(
        editor -> {
          for (int i = 0; i < GUESTS; i++) {
            Role role = i % 7 == 0 ? Role.CONTRIBUTOR : Role.READER;
            editor.setParticipant(guest(i), role);
            expected.put(guest(i), role);
          }
        });
    federation.runFor(ofSeconds(20));
  }

  @Test
  void itCarriesOnWithoutTheHostAndWithoutThoseWhoAreLeftOut() {
    federation.linkDown(A);
    Map<String, Role> besides = Map.of("new@c.test", Role.EDITOR, guest(1), Role.EDITOR);
    var wish = new Successor.Wish(PAD, "next", null, besides, Set.of(), Set.of(guest(2)));

    Outcome first = await(successor(wish).run());

    expected.putAll(besides);
    expected.remove(guest(2));
    var copy = await(reads(BOB).document(NEXT, Conversation::freeze)).document();
    assertThat(copy.participants()).isEqualTo(expected);
    assertThat(Controls.isLocked(copy, 1)).isTrue();
    assertThat(await(successor(wish).run())).isEqualTo(first);
    var other = new Successor.Wish(PAD, "next", null, besides, Set.of(), Set.of(guest(3)));
    assertThat(answer(successor(other).run())).isEqualTo("key_reused");
  }

  @Test
  void aRepeatFinishesItWithoutThoseWhoHaveBeenRemovedOrAddedSince() {
    var wish = new Successor.Wish(PAD, "next", null, null);
    SimulatedNode node = nodeOf(BOB);
    var broken = successor(wish).run();
    var ledger = requireNonNull(node.domain().services()).ledger();
    federation.await("it is under way", () -> ledger.conversation(NEXT).version() > 6);
    node.kill();
    assertThat(broken).isNotDone();
    node.restart();
    String last = guest(GUESTS - 1);
    var changes =
        List.<Op>of(
            new Op.RemoveParticipant(guest(0)),
            new Op.RemoveParticipant(last),
            new Op.SetParticipant(guest(GUESTS - 2), Role.OWNER),
            new Op.SetParticipant(guest(GUESTS), Role.READER));
    assertThat(answer(write(ALICE, "later").apply(PAD, new Change.Plain(changes)))).isEqualTo("ok");
    federation.runFor(ofSeconds(5));

    assertThat(answer(successor(wish).run())).isEqualTo("ok");

    expected.remove(last);
    assertThat(await(reads(BOB).document(NEXT, Conversation::freeze)).participants())
        .isEqualTo(expected);
  }

  private static String guest(int number) {
    return "guest%05d@c.test".formatted(number);
  }

  private Successor successor(Successor.Wish wish) {
    var caller = new Write.Caller(BOB, federation.account(BOB).token(), "key", 0);
    SimulatedNode node = nodeOf(BOB);
    return new Successor(node.domain(), node.process(), caller, wish, SuccessorTest.AT_ONCE);
  }
}
