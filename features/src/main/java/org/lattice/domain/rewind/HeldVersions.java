package org.lattice.domain.rewind;

import com.google.protobuf.ByteString;
import org.lattice.document.Conversation;
import org.lattice.domain.call.UnavailableException;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.ErasedHashes;
import org.lattice.domain.ledger.Ledger;

/** Versions that a call relies on. A followed history may be cut while the call is under way. */
public final class HeldVersions {
  private HeldVersions() {}

  public static ByteString hashAt(Ledger ledger, String conversation, long version) {
    ConversationCopy copy = ledger.conversation(conversation);
    if (version > copy.version()) {
      throw historyCut();
    }
    return ledger.histories().hashAt(copy, version);
  }

  /** The hash on which to build. It says nothing of an erased version. */
  public static ByteString baseHash(Ledger ledger, Conversation document, long version) {
    if (version > ledger.conversation(document.id()).version()) {
      throw historyCut();
    }
    return ErasedHashes.at(ledger, document, version);
  }

  static UnavailableException historyCut() {
    return new UnavailableException("the conversation's history is being fetched again");
  }
}
