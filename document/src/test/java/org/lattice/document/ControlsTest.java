package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;
import static org.lattice.document.Host.edit;
import static org.lattice.document.Host.insert;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Alice is the owner, Bob an editor and Carol a contributor. */
final class ControlsTest {
  private static final String CAROL = "carol@c.example";
  private static final String DAN = "dan@c.example";
  private static final Op LOCK = Controls.lock(ROOT, true);
  private static final Op TICK = edit(new Step.Format(0, 1, Attributes.of("checked", "1")));

  private final Host host = Host.withText("\nstatus");

  ControlsTest() throws Exception {
    host.order(Levels.raise(host.conversation));
    host.submit(BOB, new Op.SetParticipant(CAROL, Role.CONTRIBUTOR));
  }

  @Test
  void aContributorChangesOnlyTheirOwnMessagesAndTicksAnyones() throws Exception {
    host.submit(CAROL, new Op.AddMessage(2, ROOT), new Op.Edit(2, List.of(insert(0, "mine"))));
    host.restart();
    host.submit(CAROL, new Op.Edit(2, List.of(new Step.Delete(0, 1))), new Op.DeleteMessage(2));
    host.submit(CAROL, TICK, new Op.SetAttribute("a-mark", ""));

    assertForbidden(CAROL, edit(insert(0, "x")));
    assertForbidden(CAROL, edit(new Step.Delete(0, 1)));
    assertForbidden(CAROL, new Op.DeleteMessage(ROOT));
    assertForbidden(CAROL, edit(new Step.Format(0, 2, Attributes.of("checked", "1"))));
    assertForbidden(CAROL, edit(new Step.Format(0, 1, Attributes.of("checked", "words"))));
    assertForbidden(
        CAROL, edit(new Step.Format(0, 1, Attributes.of(Map.of("checked", "1", "link", "x")))));
    assertForbidden(CAROL, new Op.SetAttribute("title", "mine"));
    assertForbidden(CAROL, new Op.SetAttribute(Levels.RULES, ""));
    assertThat(host.follower.text(2)).isEqualTo("ine");
  }

  @Test
  void aContributorMayOnlyLeave() throws Exception {
    assertForbidden(CAROL, new Op.SetParticipant(DAN, Role.READER));
    assertForbidden(CAROL, new Op.SetParticipant(CAROL, Role.EDITOR));
    assertForbidden(CAROL, new Op.RemoveParticipant(BOB));

    host.submit(CAROL, new Op.RemoveParticipant(CAROL));

    assertThat(host.follower.role(CAROL)).isNull();
  }

  @Test
  void theHighestRoleThatIsPresentTakesOver() throws Exception {
    host.submit(ALICE, new Op.SetParticipant(DAN, Role.READER));
    host.submit(Names.serverOf("a.example"), new Op.SetStanding(ALICE, Standing.DISABLED));
    assertForbidden(CAROL, new Op.SetParticipant(CAROL, Role.OWNER));

    host.submit(BOB, new Op.RemoveParticipant(BOB));

    assertForbidden(DAN, new Op.SetParticipant(DAN, Role.OWNER));
    host.submit(CAROL, new Op.SetParticipant(CAROL, Role.OWNER));
  }

  @Test
  void aLockIsJudgedAtTheHeadAndLeavesRepliesOpen() throws Exception {
    Delta early = host.delta(BOB, edit(insert(0, "x")));
    host.submit(ALICE, LOCK);
    host.restart();

    assertRefused(early, Refusal.FORBIDDEN);
    assertForbidden(BOB, new Op.DeleteMessage(ROOT));
    assertForbidden(BOB, Controls.lock(ROOT, false));
    assertForbidden(CAROL, TICK);
    host.submit(BOB, new Op.AddMessage(2, ROOT), new Op.Edit(2, List.of(insert(0, "why?"))));
    host.submit(ALICE, edit(insert(7, "!")), Controls.lock(ROOT, false));
    host.submit(BOB, edit(insert(8, "?")));
    assertThat(host.text()).isEqualTo("\nstatus!?");
  }

  @Test
  void anOwnerWhoStepsDownIsBoundByTheSameDeltasLock() {
    assertForbidden(
        ALICE,
        LOCK,
        new Op.SetParticipant(BOB, Role.OWNER),
        new Op.SetParticipant(ALICE, Role.EDITOR),
        edit(insert(0, "x")));
  }

  @Test
  void eachRestrictionBindsEditorsUntilItIsLifted() throws Exception {
    Map<Restriction, List<Op>> barred =
        Map.of(
            Restriction.INVITE,
            List.of(
                new Op.SetParticipant(CAROL, Role.CONTRIBUTOR),
                new Op.SetParticipant(DAN, Role.READER),
                new Op.RemoveParticipant(CAROL)),
            Restriction.TITLE,
            List.of(new Op.SetAttribute("title", "mine")),
            Restriction.SUMMARY,
            List.of(new Op.SetAttribute("summary", "2"), new Op.SetAttribute("summary", "")));
    host.submit(ALICE, new Op.SetAttribute("summary", "1"));
    for (var each : barred.entrySet()) {
      host.submit(ALICE, Controls.restrict(each.getKey(), true));
      each.getValue().forEach(op -> assertForbidden(BOB, op));
      host.submit(ALICE, Controls.restrict(each.getKey(), false));
      host.submit(BOB, each.getValue().toArray(Op[]::new));
    }

    host.submit(ALICE, Controls.restrict(Restriction.INVITE, true));
    host.submit(BOB, new Op.SetParticipant(BOB, Role.READER), new Op.RemoveParticipant(BOB));
  }

  @Test
  void controlsAndOtherAttributesEachHaveTheirOwnLimit() throws Exception {
    host.submit(
        ALICE,
        LongStream.rangeClosed(1, Limits.CONTROLS)
            .mapToObj(id -> Controls.lock(id, true))
            .toArray(Op[]::new));
    host.submit(
        BOB,
        IntStream.range(1, Limits.ATTRIBUTES)
            .mapToObj(i -> new Op.SetAttribute("key" + i, "1"))
            .toArray(Op[]::new));
    host.restart();

    assertRefused(host.delta(ALICE, Controls.lock(9999, true)), Refusal.TOO_LARGE);
    assertRefused(host.delta(ALICE, new Op.SetAttribute("more", "1")), Refusal.TOO_LARGE);
    Document client = LocalConversation.load(BOB, host.conversation.content());
    assertThat(Controls.isLocked(client, Limits.CONTROLS)).isTrue();
    assertThat(client.content()).isEqualTo(host.follower.content());
  }

  @Test
  void aFollowerRefusesWhatItsHostShouldHave() throws Exception {
    host.submit(ALICE, LOCK);
    Delta delta = host.delta(BOB, edit(insert(0, "x")));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.follower.replay(Entry.of(delta, delta.ops(), 9_000, 9_000)))
        .returns(Refusal.FORBIDDEN, Refusal::code);
  }

  @Test
  void theFirstLevelHasNoneOfThis() throws Exception {
    Host first = Host.withText("status");

    for (Op op : List.of(LOCK, new Op.SetParticipant(CAROL, Role.CONTRIBUTOR))) {
      Delta delta = first.delta(ALICE, op);
      Levels.checkBeforeRaising(first.conversation, delta);
      assertThat(LevelWish.in(delta)).isEqualTo(new LevelWish(Levels.SECOND, false));
      assertThatExceptionOfType(Refusal.class)
          .isThrownBy(() -> first.order(delta))
          .returns(Refusal.OUTDATED, Refusal::code);
    }
    assertThat(first.conversation.content()).isEqualTo(first.follower.content());
  }

  private void assertForbidden(String author, Op... ops) {
    assertRefused(host.delta(author, ops), Refusal.FORBIDDEN);
  }

  private void assertRefused(Delta delta, String code) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.order(delta))
        .returns(code, Refusal::code);
  }
}
