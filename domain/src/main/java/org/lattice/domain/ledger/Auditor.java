package org.lattice.domain.ledger;

import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.Chores;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/**
 * Keeps followed conversations quick to open. History that nobody here is reading is only stored;
 * once enough has piled up, this checks it in bulk, where a few signatures cover a whole block.
 */
public final class Auditor implements Ledger.Listener {
  private static final int UNCHECKED_VERSIONS = 2048;
  private static final double SHARE = 0.2;

  private final Ledger ledger;
  private final Chores chores;
  private final Consumer<Command> leader;
  private final LinkedHashSet<String> due = new LinkedHashSet<>();

  public Auditor(Loop loop, Ledger ledger, Consumer<Command> leader) {
    this.ledger = ledger;
    this.chores = new Chores(loop, SHARE);
    this.leader = leader;
  }

  @Override
  public void appended(Book book, Segment segment) {
    if (!book.hosted() && !book.pinned() && book.unchecked() >= UNCHECKED_VERSIONS) {
      if (due.add(book.id()) && due.size() == 1) {
        chores.add(this::step);
      }
    }
  }

  private boolean step() {
    Book book = ledger.library().get(due.getFirst());
    try {
      // The tail is left to become a block, which is cheaper to check.
      if (ledger.documents().of(book).version() < book.storedVersion()
          && ledger.documents().advance(book)) {
        return true;
      }
      ledger.library().keepDocument(book);
    } catch (Documents.FailedCheck failure) {
      leader.accept(failure.remedy());
    }
    due.removeFirst();
    return !due.isEmpty();
  }
}
