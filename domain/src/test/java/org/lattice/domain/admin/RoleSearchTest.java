package org.lattice.domain.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lattice.replication.log.Position.RESTORE_GAP;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LastRoleProto.LastRole;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Denial;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.domain.schedule.ScopedLoop;
import org.lattice.domain.setup.Settings;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;
import org.lattice.platform.simulated.Scheduler;
import org.lattice.protocol.proto.FederationProto.Refusal;
import org.lattice.trust.testing.TestFederation;

class RoleSearchTest {
  private static final String PAD = "a.test/pad";
  private static final String ALICE = "alice@a.test";
  private static final String CAROL = "carol@a.test";
  private static final String BOB = "bob@b.test";

  /** The first release refused no invitation for the lack of an account. */
  @ParameterizedTest
  @CsvSource({"1, ''", "2, EDITOR"})
  void aLoggedInvitationIsJudgedByTheRulesOfItsFormat(int format, String bobsRole) {
    MemoryStore store = new MemoryStore();
    store.open();
    RoleSearch search =
        new RoleSearch("a.test", store, store, true, 0, 4, (address, _) -> address.equals(ALICE));
    List<Command> log =
        List.of(
            order(ALICE, 0, new Op.SetParticipant(ALICE, Role.OWNER)),
            order(ALICE, 1, new Op.SetParticipant(BOB, Role.EDITOR)),
            order(ALICE, 2, new Op.SetParticipant(CAROL, Role.EDITOR)),
            order(CAROL, 3, new Op.RemoveParticipant(BOB)));

    log.forEach(command -> search.read(command, 1 + log.indexOf(command), format));

    assertThat(search.rows())
        .map(row -> Stored.parse(LastRole.parser(), row.getValue().toByteArray()))
        .filteredOn(last -> last.getAddress().equals(BOB))
        .map(LastRole::getRole)
        .containsExactly(bobsRole);
  }

  @ParameterizedTest
  @ValueSource(longs = {900, 6000})
  void aRemovalOfALaterEpochCountsThoughTheBackupsClockWasAhead(long beganMillis) {
    MemoryStore restored = new MemoryStore();
    MemoryStore later = new MemoryStore();
    restored.open();
    later.open();
    byte[] row = ConversationRow.newBuilder().setTimeMs(5000).build().toByteArray();
    restored.write(new Store.Batch().put(Keys.CONVERSATION.of(PAD), row));
    RoleSearch search =
        new RoleSearch("a.test", restored, later, false, beganMillis, 2, (_, _) -> true);

    search.read(order(ALICE, 0, new Op.SetParticipant(ALICE, Role.OWNER)), 1, 3);
    search.read(order(ALICE, 1, new Op.RemoveParticipant(BOB)), 2, 3);

    assertThat(search.rows())
        .map(found -> Stored.parse(LastRole.parser(), found.getValue().toByteArray()).getAddress())
        .contains(BOB);
  }

  /** The removal is made after the first restore, and dated before the backup and that restore. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void aStoredRemovalCountsWhateverItsDateOnlyInItsOwnEpoch(long restores, boolean counts) {
    MemoryStore restored = MemoryStore.opened();
    MemoryStore later = MemoryStore.opened();
    byte[] row = ConversationRow.newBuilder().setVersion(2).setTimeMs(5000).build().toByteArray();
    restored.write(new Store.Batch().put(Keys.CONVERSATION.of(PAD), row));
    later.write(new Store.Batch().put(Keys.ACCOUNT.of("alice"), Keys.NOTHING));
    Ledger ledger =
        new Ledger(
            Settings.of("a.test", 0, List.of("ws://node0")),
            new ScopedLoop(new Scheduler(1).newProcess("node")),
            (_, _, _) -> {},
            later,
            new TestFederation(1).keyring("a.test"),
            _ -> {});
    apply(ledger, 1, order(ALICE, 0, new Op.SetParticipant(ALICE, Role.OWNER)));
    apply(ledger, 2, next(ledger, new Op.SetParticipant(BOB, Role.EDITOR)));
    apply(ledger, RESTORE_GAP + 1, next(ledger, new Op.RemoveParticipant(BOB)));
    apply(ledger, RESTORE_GAP + 2, next(ledger, new Op.SetAttribute("title", "Ours")));
    ledger.cache().flushOldest();

    RoleSearch search =
        new RoleSearch(
            "a.test", restored, later, false, 6000, restores * RESTORE_GAP + 2, (_, _) -> true);

    assertThat(search.rows())
        .map(found -> Stored.parse(LastRole.parser(), found.getValue().toByteArray()).getAddress())
        .isEqualTo(counts ? List.of(BOB) : List.of());
  }

  /** Such a delta is logged so that its text is kept. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovalThatWasDeniedIsNotRepeated(boolean stored) {
    MemoryStore store = MemoryStore.opened();
    RoleSearch search = new RoleSearch("a.test", store, store, true, 0, 3, (_, _) -> true);
    var refusal = Refusal.newBuilder().setAuthor(ALICE).setWriter(2).setNumber(1).build();

    search.read(order(ALICE, 0, new Op.SetParticipant(ALICE, Role.OWNER)), 1, 3);
    if (stored) {
      byte[] key = Keys.REFUSAL.of(PAD, new WriterId(ALICE, 2));
      store.write(new Store.Batch().put(key, refusal.toByteArray()));
    } else {
      var denial = Denial.newBuilder().setRefusal(refusal);
      search.read(Command.newBuilder().setConversation(PAD).setDenial(denial).build(), 2, 3);
    }
    search.read(order(ALICE, 1, new Op.RemoveParticipant(BOB)), 3, 3);

    assertThat(search.rows()).isEmpty();
  }

  private static void apply(Ledger ledger, long index, Command command) {
    ledger.apply(index, Round.newBuilder().setFormat(3).addCommands(command).build().toByteArray());
  }

  private static Command next(Ledger ledger, Op op) {
    return order(ALICE, ledger.conversation(PAD).version(), ledger.conversation(PAD).hash(), op);
  }

  private static Command order(String author, long base, Op op) {
    return order(author, base, Conversation.firstHash(PAD), op);
  }

  private static Command order(String author, long base, ByteString baseHash, Op op) {
    WriterId writer = new WriterId(author, base + 1);
    Delta delta = Delta.of(writer, 1, base, baseHash, ByteString.EMPTY, List.of(op));
    return Command.newBuilder()
        .setConversation(PAD)
        .setOrder(Order.newBuilder().setDelta(delta.bytes()).setTimeMs(1000))
        .build();
  }
}
