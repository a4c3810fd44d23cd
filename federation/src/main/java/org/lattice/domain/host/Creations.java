package org.lattice.domain.host;

import static org.lattice.document.Refusal.EXISTS;

import java.util.HashMap;
import java.util.Map;
import org.lattice.document.Delta;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;

/**
 * Lets only one writer create a conversation. To a document, an owner's second creation is an
 * ordinary delta, and would merge two conversations that only happen to have one name.
 */
final class Creations {
  private final Ledger ledger;
  private final Intake intake;

  /** By conversation, the creator whose delta is on its way into the log. */
  private final Map<String, WriterId> underWay = new HashMap<>();

  Creations(Ledger ledger, Intake intake) {
    this.ledger = ledger;
    this.intake = intake;
  }

  /** A rival is dropped until the first has its answer, since that may be a refusal. */
  void submit(ConversationCopy copy, Delta delta) {
    WriterId writer = delta.writer();
    if (copy.version() == 0) {
      if (writer.equals(underWay.getOrDefault(copy.id(), writer))) {
        Intake.WriterQueue queue = intake.offer(copy, delta);
        if (queue != null && queue.received() > 0) {
          underWay.put(copy.id(), writer);
        }
      }
      return;
    }
    if (!ledger.cache().hasRoomFor(copy)) {
      return;
    }
    // A stranger is refused here too: the log could make them a participant on the way.
    if (ledger.documents().of(copy).lastNumber(writer) > 0) {
      intake.offer(copy, delta); // A repeat gets its first answer.
    } else if (intake.isOpen(copy)) {
      intake.refuse(copy, delta, new Refusal(EXISTS, copy.id() + " exists already."));
    }
  }

  void created(ConversationCopy copy) {
    underWay.remove(copy.id());
  }

  void refused(ConversationCopy copy, WriterId writer) {
    underWay.remove(copy.id(), writer);
  }
}
