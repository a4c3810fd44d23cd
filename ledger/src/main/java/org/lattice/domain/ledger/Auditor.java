package org.lattice.domain.ledger;

import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/**
 * Keeps followed conversations quick to open. History that nobody here is reading is only stored;
 * once enough has piled up, this checks it in bulk, where a few signatures cover a whole block.
 */
public final class Auditor implements Ledger.Listener {
  private static final int UNCHECKED_VERSIONS = 2048;
  private final Ledger ledger;
  private final BackgroundWork background;
  private final Consumer<Command> leader;
  private final LinkedHashSet<String> due = new LinkedHashSet<>();

  public Auditor(Loop loop, Ledger ledger, Consumer<Command> leader) {
    this.ledger = ledger;
    this.background = new BackgroundWork(loop);
    this.leader = leader;
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (!copy.hosted() && !copy.pinned() && copy.unchecked() >= UNCHECKED_VERSIONS) {
      if (due.add(copy.id()) && due.size() == 1) {
        background.add(this::step, this::next);
      }
    }
  }

  private boolean step() {
    Runnable later = () -> background.add(this::step, this::next);
    if (!ledger.readAhead().has(Need.document(due.getFirst()), ReadAhead.Haste.BULK, later)) {
      return false;
    }
    ConversationCopy copy = ledger.conversation(due.getFirst());
    if (!ledger.documents().mayAdvance(copy, later)) {
      return false;
    }
    try {
      // The tail is left to become a block, which is cheaper to check.
      if (copy.version() - copy.unchecked() < copy.storedVersion()
          && ledger.documents().advance(copy)) {
        return true;
      }
      ledger.cache().keepDocument(copy);
    } catch (Documents.FailedCheck failure) {
      leader.accept(failure.remedy());
    }
    return next();
  }

  private boolean next() {
    due.removeFirst();
    return !due.isEmpty();
  }
}
