package org.lattice.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.domain.admin.AccountLists;
import org.lattice.domain.admin.Accounts;
import org.lattice.domain.lead.Leadership;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.platform.RelayPort;
import org.lattice.protocol.proto.ErasureProto.ErasureReport;
import org.lattice.replication.ReplicatedLog;

/** What outgrows a log entry or a frame fails alone, and no list of a conversation's does so. */
final class OversizedTest extends ErasureStory {
  private static final String LONG = ("y".repeat(62) + ".").repeat(3) + "z".repeat(50);

  @Test
  void aCommandThatFitsNoEntryFailsAlone() {
    SimulatedNode leader = federation.domain(A).leader();
    List<RuntimeException> faults = leader.process().surviveFaults();
    ByteString value = ByteString.copyFrom(new byte[ReplicatedLog.MAX_ENTRY_BYTES]);
    Command command = Stored.write(Stored.put(Keys.DOUBT.of("x"), value));

    assertThat(answer(leadership(nodeOf(ALICE)).request(command))).isEqualTo("bad_request");
    leader.process().execute(() -> leadership(leader).send(command));
    assertThat(answer(post(BOB, "next", "on"))).isEqualTo("ok");
    assertThat(faults).singleElement().asString().contains("dropped a command");
    assertThat(leader.isLeading()).isTrue();
  }

  @Test
  void aPacketThatFitsNoFrameHoldsUpNoOther() {
    SimulatedNode leader = federation.domain(A).leader();
    List<RuntimeException> faults = leader.process().surviveFaults();
    leader
        .process()
        .execute(
            () ->
                requireNonNull(leadership(leader).leader())
                    .channels()
                    .to(B)
                    .out()
                    .addHostWordsBuilder()
                    .setConversation("x".repeat(RelayPort.MAX_FRAME_BYTES)));

    assertThat(answer(post(BOB, "next", "on"))).isEqualTo("ok");
    assertThat(faults).singleElement().asString().contains("dropped a packet");
  }

  @Test
  void aListOfNamesWithManyWordsIsSaved() {
    String shown = "王小明北京研发中心基础架构部";
    List<String> names = IntStream.range(0, 2000).mapToObj(i -> "wang.xiaoming" + i).toList();
    Accounts accounts = new Accounts(nodeOf(ALICE).domain());
    var listed = Lists.transform(names, name -> new AccountLists.NewAccount(name, null, null));
    var _ = await(accounts.lists().put(listed));

    assertThat(answer(accounts.rename(Maps.toMap(names, _ -> shown)))).isEqualTo("ok");
    assertThat(await(accounts.list("w", names.size())))
        .hasSameSizeAs(names)
        .allMatch(account -> account.profile().displayName().equals(shown));
  }

  @Test
  void aConversationWithVeryManyOwnersIsErased() {
    add(27_000, i -> new Op.SetParticipant("%064d@%s.test".formatted(i, LONG), Role.OWNER));

    assertThat(await(erasure(ALICE).erase()).hasErasure()).isTrue();
    assertThat(await(erasure(CAROL).report()).hasErasure()).isTrue();
  }

  @Test
  void aReportNamesTheDomainsThatMatterAndCountsTheRest() {
    int strangers = 18_000;
    add(strangers, i -> new Op.SetParticipant("x@d%05d.%s".formatted(i, LONG), Role.READER));

    for (ErasureReport report :
        List.of(await(erasure(CAROL).report()), await(erasure(CAROL).erase()))) {
      assertThat(report.getDomainsMap()).containsKeys(A, B, C).hasSize(1000);
      assertThat(report.getMoreDomains()).isEqualTo(strangers + 3 - 1000);
    }
  }

  @Test
  void namesComeThoughVeryManyDomainsCannotBeAsked() {
    var _ = await(new Accounts(nodeOf(ALICE).domain()).rename(Map.of("alice", "Alice")));
    add(18_000, i -> new Op.SetParticipant("x@d%05d.%s".formatted(i, LONG), Role.READER));

    Map<String, String> names =
        federation.domain(B).call(root -> root.call(bobs -> bobs.names().foreign(PAD, false)));
    assertThat(names).containsEntry(ALICE, "Alice");
  }

  private void add(int count, IntFunction<Op> person) {
    var _ =
        await(
            new Accounts(nodeOf(ALICE).domain())
                .lists()
                .put(List.of(new AccountLists.NewAccount("alice", null, null, true))));
    for (List<Op> some :
        Lists.partition(IntStream.range(0, count).mapToObj(person).toList(), 750)) {
      save(some.toArray(Op[]::new));
    }
    federation.runFor(ofSeconds(10));
  }

  private static Leadership leadership(SimulatedNode node) {
    return requireNonNull(node.domain().services()).leadership();
  }
}
