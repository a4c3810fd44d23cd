package org.lattice.domain.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LastRoleProto.LastRole;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.platform.Store;
import org.lattice.platform.simulated.MemoryStore;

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
        new RoleSearch("a.test", store, store, true, 0, (address, _) -> address.equals(ALICE));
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

  @Test
  void aRemovalOfALaterEpochCountsThoughTheBackupsClockWasAhead() {
    MemoryStore restored = new MemoryStore();
    MemoryStore later = new MemoryStore();
    restored.open();
    later.open();
    byte[] row = ConversationRow.newBuilder().setTimeMs(5000).build().toByteArray();
    restored.write(new Store.Batch().put(Keys.CONVERSATION.of(PAD), row));
    RoleSearch search = new RoleSearch("a.test", restored, later, false, 900, (_, _) -> true);

    search.read(order(ALICE, 0, new Op.SetParticipant(ALICE, Role.OWNER)), 1, 3);
    search.read(order(ALICE, 1, new Op.RemoveParticipant(BOB)), 2, 3);

    assertThat(search.rows())
        .map(found -> Stored.parse(LastRole.parser(), found.getValue().toByteArray()).getAddress())
        .contains(BOB);
  }

  private static Command order(String author, long base, Op op) {
    WriterId writer = new WriterId(author, base + 1);
    Delta delta =
        Delta.of(writer, 1, base, Conversation.firstHash(PAD), ByteString.EMPTY, List.of(op));
    return Command.newBuilder()
        .setConversation(PAD)
        .setOrder(Order.newBuilder().setDelta(delta.bytes()).setTimeMs(1000))
        .build();
  }
}
