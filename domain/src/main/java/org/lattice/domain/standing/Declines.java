package org.lattice.domain.standing;

import java.util.function.Consumer;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Declining;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;

/**
 * Leaves, for one of this domain's accounts, a conversation to which someone blocked has added it.
 */
record Declines(Ledger ledger, Consumer<Command> leader, CurrentCopies current) {
  /** Returns whether more is to be done. The conversation's document is checked. */
  boolean step(ConversationCopy copy, String address, Consumer<Delta> submit) {
    long version = Blocks.declinedAt(ledger.store(), copy.id(), address);
    if (version == 0 || version > copy.version()) {
      return false;
    }
    Conversation document = ledger.documents().of(copy);
    Delta departure = Declining.of(address, version, ledger.histories().hashAt(copy, version));
    if (Reviews.isTaken(ledger, copy, departure.writer())) {
      return false;
    }
    if (document.lastVersionsOf(address, 1).stream().anyMatch(own -> own > version)) {
      // They went on to write in it, so a restore has brought back a block that they had lifted.
      leader.accept(Stored.write(Stored.delete(Keys.DECLINED.of(copy.id(), address))));
    } else if (copy.hosted() || current.isCurrent(copy, address)) {
      submit.accept(departure);
    }
    return true;
  }
}
