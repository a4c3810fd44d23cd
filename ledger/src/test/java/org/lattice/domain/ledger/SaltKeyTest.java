package org.lattice.domain.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lattice.document.Blanks;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.ErasureMark;
import org.lattice.document.Excess;
import org.lattice.document.Op;
import org.lattice.document.Role;
import org.lattice.document.WriterId;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;
import org.lattice.protocol.Version;

/** A blank salt clears the attribute {@code erase.}, which release 0.6.0 let editors set. */
class SaltKeyTest extends LedgerStory {
  private static final String ID = "a.test/pad";
  private static final String ANN = "ann@a.test";

  @Test
  void aBlankHistoryGivesTheSameDocumentAsTheTrueOneAtEachVersion() throws Exception {
    Ledger host = ledger("a.test");
    ConversationCopy copy = host.conversation(ID);
    Delta creation =
        delta(
            new Op.SetParticipant(ANN, Role.OWNER),
            new Op.SetAttribute("erase.", "saved"),
            new Op.AddMessage(1, 0));
    // The first format asks for no account.
    apply(host, 1, order(Order.newBuilder().setDelta(creation.bytes())));
    Delta salt = ErasureMark.salt(host.documents().of(copy), 9, ByteString.copyFromUtf8("random"));

    apply(
        host,
        Stored.FORMAT,
        order(Order.newBuilder().setDelta(salt.bytes()).addErases(1).setClearsSaltKey(true)));

    assertThat(copy.erasureMark()).isEqualTo(copy.version());
    Conversation original = Conversation.empty(ID);
    Conversation blank = Conversation.empty(ID);
    while (original.version() < copy.version() - 1) {
      Version next = host.histories().after(copy, original.version()).at(original.version() + 1);
      original.replay(next.entry(), () -> false);
      blank.replay(Blanks.of(next.entry(), _ -> true), () -> false);
      assertThat(blank.attributes()).isEqualTo(original.attributes());
    }
  }

  @Test
  void nobodyCanSetItAnyMoreAndAnyEditorCanClearIt() {
    assertThat(Excess.of(delta(new Op.SetAttribute("erase.", "x")))).hasMessageContaining("erase.");
    assertThat(Excess.of(delta(new Op.SetAttribute("erase.", "")))).isNull();
    assertThat(Excess.of(delta(new Op.SetAttribute("erase.x", "x")))).isNull();
  }

  private static Delta delta(Op... ops) {
    return Delta.of(
        new WriterId(ANN, 1), 1, 0, Conversation.firstHash(ID), ByteString.EMPTY, List.of(ops));
  }

  private static Command.Builder order(Order.Builder order) {
    return Command.newBuilder().setConversation(ID).setOrder(order.setTimeMs(NOW));
  }
}
