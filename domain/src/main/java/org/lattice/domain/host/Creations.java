package org.lattice.domain.host;

import static org.lattice.document.Refusal.EXISTS;

import java.util.HashMap;
import java.util.Map;
import org.lattice.document.Delta;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.proto.LedgerProto.Command;

/**
 * Lets only one writer create a conversation. To a document, an owner's second creation is an
 * ordinary delta, and would merge two conversations that only happen to have one name.
 */
final class Creations {
  private final Office office;
  private final Intake intake;

  /** By conversation, the creator whose delta is on its way into the log. */
  private final Map<String, WriterId> underWay = new HashMap<>();

  Creations(Office office, Intake intake) {
    this.office = office;
    this.intake = intake;
  }

  /** A rival is dropped until the first has its answer, since that may be a refusal. */
  void submit(Book book, Delta delta) {
    WriterId writer = delta.writer();
    if (book.version() == 0) {
      if (writer.equals(underWay.getOrDefault(book.id(), writer))) {
        Intake.Lane lane = intake.offer(book, delta, null, false);
        if (lane != null && lane.received() > 0) {
          underWay.put(book.id(), writer);
        }
      }
      return;
    }
    // A stranger is refused here too: the log could make them a participant on the way.
    if (office.ledger().documents().of(book).lastNumber(writer) > 0) {
      intake.offer(book, delta, null, false); // A repeat gets its first answer.
    } else if (intake.isOpen()) {
      var refusal = Refusals.refusal(book, delta, EXISTS, book.id() + " exists already.");
      office
          .rounds()
          .add(Command.newBuilder().setConversation(book.id()).setRefusal(refusal).build());
      intake.keep(book, delta);
    }
  }

  void created(Book book) {
    underWay.remove(book.id());
  }

  void refused(Book book, WriterId writer) {
    underWay.remove(book.id(), writer);
  }
}
