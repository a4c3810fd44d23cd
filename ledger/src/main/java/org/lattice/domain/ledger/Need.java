package org.lattice.domain.ledger;

import com.google.common.collect.Streams;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Names;
import org.lattice.domain.budget.Loads;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.ConversationRow;
import org.lattice.platform.Store;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Head;
import org.lattice.protocol.proto.FederationProto.Packed;
import org.lattice.protocol.proto.FederationProto.Packet;
import org.lattice.protocol.proto.FederationProto.SignedHead;

/**
 * What some work will read of one conversation. See {@link ReadAhead}.
 *
 * @param address for whom, if anyone. Nobody can have a document read in which they have no part
 */
public record Need(String conversation, boolean document, @Nullable String address) {
  public static Need row(String conversation) {
    return new Need(conversation, false, null);
  }

  public static Need document(String conversation) {
    return new Need(conversation, true, null);
  }

  public static Need documentFor(String conversation, String address) {
    return new Need(conversation, true, address);
  }

  /** To apply it. */
  public static Need of(Command command) {
    return new Need(command.getConversation(), command.hasOrder(), null);
  }

  /** To handle what a packet brings from a host. */
  public static Stream<Need> ofFollower(Packet packet) {
    return Streams.concat(
            packet.getSegmentsList().stream().map(Segment::conversationOf),
            packet.getPacksList().stream().map(Packed::getConversation),
            packet.getHeadsList().stream().map(Head::getConversation),
            packet.getListing().getHeadsList().stream().map(Head::getConversation),
            packet.getComparisonsList().stream().map(SignedHead::getConversation))
        .map(Need::row);
  }

  boolean isMetBy(ConversationCopy copy) {
    if (!document || copy.version == 0) {
      return true;
    }
    return copy.document != null
        && (address == null || copy.unbarred.contains(address) || !copy.locals.contains(address));
  }

  /** For any thread. */
  void read(Store store, String ownDomain) {
    byte[] stored = store.get(Keys.CONVERSATION.of(conversation));
    if (stored == null || !document) {
      return;
    }
    ConversationRow row = Stored.parse(ConversationRow.parser(), stored);
    if (address == null || takesPart(store, row, address, ownDomain)) {
      if (row.getDocumentWeight() < Loads.LARGE_BYTES) {
        var _ = store.get(Keys.DOCUMENT.of(conversation));
      } else {
        var _ = Documents.storedBytes(store, conversation);
      }
      // The first entries after the document may have their bases in its last block.
      var _ = HistoryCursor.read(store, conversation, Math.max(0, row.getDocumentVersion() - 1));
    }
  }

  private boolean takesPart(Store store, ConversationRow row, String whose, String ownDomain) {
    if (!Names.isAt(whose, ownDomain)) {
      return Members.parse(row.getMembers()).domains().contains(Names.domainOf(whose));
    }
    Invitations invitations = new Invitations(store);
    return row.getLocalsList().contains(whose)
        && !invitations.predatesAccount(whose, conversation)
        && !invitations.isDeclined(whose, conversation);
  }
}
