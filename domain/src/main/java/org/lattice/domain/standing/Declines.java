package org.lattice.domain.standing;

import java.util.Collections;
import java.util.function.Consumer;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Role;
import org.lattice.domain.host.EndedRoles;
import org.lattice.domain.ledger.Blocks;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Declining;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.WithdrawalsProto.Withdrawal.Block.Fate;
import org.lattice.protocol.Version;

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
      admit(copy, address);
      return true;
    }
    if (Blocks.wasDeclinedInHindsight(ledger.store(), copy.id(), address)) {
      if (EndedRoles.areBeingLogged(ledger) || (copy.hosted() && ledger.isRecovering())) {
        return true;
      }
      if (!wasBlocked(copy, document, address, version)) {
        admit(copy, address);
        return true;
      }
    }
    if (copy.hosted() || current.isCurrent(copy, address)) {
      submit.accept(departure);
    }
    return true;
  }

  /**
   * Where no old data says, the history does: a block would have taken out any but a last owner.
   */
  private boolean wasBlocked(
      ConversationCopy copy, Conversation document, String address, long version) {
    Version invitation =
        ledger.histories().after(copy, version - 1).versionsAfter(version - 1).getFirst();
    boolean isLastOwner =
        document.role(address) == Role.OWNER
            && Collections.frequency(document.participants().values(), Role.OWNER) == 1;
    return Blocks.against(ledger.store(), address, invitation.writer().author())
        .map(row -> Blocks.fate(row, ledger.appliedIndex()))
        .anyMatch(fate -> fate == Fate.STOOD || (fate == Fate.UNKNOWN && isLastOwner));
  }

  private void admit(ConversationCopy copy, String address) {
    leader.accept(Stored.write(Stored.delete(Keys.DECLINED.of(copy.id(), address))));
  }
}
