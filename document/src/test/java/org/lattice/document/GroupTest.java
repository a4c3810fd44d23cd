package org.lattice.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.lattice.document.Host.ALICE;
import static org.lattice.document.Host.BOB;
import static org.lattice.document.Host.ROOT;
import static org.lattice.document.Host.edit;
import static org.lattice.document.Host.insert;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupTest {
  private static final String DAN = "dan@c.example";
  private static final String ALL = Group.all("c.example");
  private static final String SRE = Group.named("sre", "c.example");
  private static final Op TYPING = edit(insert(0, "x"));

  private final Host host = Host.withText("status");

  GroupTest() throws Exception {
    host.order(Levels.raise(host.conversation));
  }

  @Test
  void onlyThreeKindsOfAddressAreGroupsAndNoneOwnsOrWrites() {
    assertThat(List.of(ALL, SRE, "_open@c.example")).allMatch(Group::isAddress);
    assertThat(List.of("_server@c.example", "_all@", "_g.@c.example", "_alls@c.example", DAN))
        .noneMatch(Group::isAddress);
    assertThatIllegalArgumentException().isThrownBy(() -> new Op.SetParticipant(ALL, Role.OWNER));
    assertThatIllegalArgumentException().isThrownBy(() -> host.delta(ALL, TYPING));
  }

  @Test
  void theFirstLevelHasNone() throws Exception {
    Host old = Host.withText("status");
    for (Op op : List.of(new Op.SetParticipant(ALL, Role.READER), Controls.ban(DAN, true))) {
      assertThatExceptionOfType(Refusal.class)
          .isThrownBy(() -> old.submit(ALICE, op))
          .returns(Refusal.OUTDATED, Refusal::code);
    }
  }

  @Test
  void aMemberHasTheGroupsRoleButChangesNoParticipant() throws Exception {
    assertRefused(Refusal.NOT_PARTICIPANT, DAN, TYPING);
    host.submit(BOB, new Op.SetParticipant(ALL, Role.EDITOR));
    host.restart();

    host.submit(DAN, TYPING);

    assertThat(host.follower.text(ROOT)).isEqualTo("xstatus");
    assertRefused(Refusal.NOT_PARTICIPANT, "dan@d.example", TYPING);
    assertRefused(Refusal.FORBIDDEN, DAN, new Op.SetParticipant(DAN, Role.EDITOR));
    assertRefused(Refusal.FORBIDDEN, DAN, new Op.RemoveParticipant(ALL));
    assertRefused(Refusal.FORBIDDEN, Names.serverOf("c.example"), TYPING);
  }

  @Test
  void aListedRoleWinsOverGroupsAndBans() throws Exception {
    host.submit(ALICE, new Op.SetParticipant(ALL, Role.EDITOR), Controls.ban(DAN, true));
    assertRefused(Refusal.NOT_PARTICIPANT, DAN, TYPING);
    assertRefused(Refusal.FORBIDDEN, BOB, Controls.ban(DAN, false));

    host.submit(ALICE, new Op.SetParticipant(DAN, Role.READER));

    assertRefused(Refusal.FORBIDDEN, DAN, TYPING);
    assertThat(Group.roleOf(host.follower, DAN, List.of())).isEqualTo(Role.READER);
  }

  @Test
  void theHostGoesByTheGroupsThatTheAuthorsDomainNames() throws Exception {
    host.submit(
        ALICE,
        new Op.SetParticipant(ALL, Role.CONTRIBUTOR),
        new Op.SetParticipant(SRE, Role.EDITOR),
        new Op.SetParticipant(Group.named("sre", "d.example"), Role.EDITOR));

    host.conversation.limitGroups(List.of(Group.named("sre", "d.example")));
    assertRefused(Refusal.FORBIDDEN, DAN, TYPING);
    host.submit(DAN, new Op.AddMessage(2, ROOT));

    host.conversation.limitGroups(List.of(SRE));
    host.submit(DAN, TYPING);
    assertThat(host.follower.people()).containsExactly(ALICE, BOB, DAN);
  }

  @Test
  void aGroupKeepsNobodyFromTakingOver() throws Exception {
    host.submit(
        ALICE, new Op.SetParticipant(ALL, Role.EDITOR), new Op.SetParticipant(BOB, Role.READER));
    host.submit(Names.serverOf("a.example"), new Op.SetStanding(ALICE, Standing.DISABLED));

    assertRefused(Refusal.FORBIDDEN, DAN, new Op.SetParticipant(DAN, Role.OWNER));
    host.submit(BOB, new Op.SetParticipant(BOB, Role.OWNER));
  }

  @Test
  void aDomainHasOnlySoMany() throws Exception {
    host.submit(
        ALICE,
        IntStream.range(0, Limits.GROUPS_OF_A_DOMAIN)
            .mapToObj(i -> new Op.SetParticipant(Group.named("g" + i, "c.example"), Role.READER))
            .toArray(Op[]::new));
    Op another = new Op.SetParticipant(ALL, Role.READER);

    assertRefused(Refusal.TOO_LARGE, ALICE, another);
    host.submit(ALICE, new Op.RemoveParticipant(Group.named("g0", "c.example")), another);
  }

  private void assertRefused(String code, String author, Op... ops) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> host.submit(author, ops))
        .returns(code, Refusal::code);
  }
}
