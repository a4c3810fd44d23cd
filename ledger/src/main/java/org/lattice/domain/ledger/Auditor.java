package org.lattice.domain.ledger;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.lattice.document.Levels;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.schedule.BackgroundWork;
import org.lattice.platform.Loop;
import org.lattice.protocol.Segment;

/**
 * Keeps followed conversations quick to open. History that nobody here is reading is only stored;
 * once enough has piled up, this checks it in bulk, where a few signatures cover a whole block.
 *
 * <p>A raise that this domain cannot follow is checked at once. Its copy would otherwise count as
 * behind and not as stopped, and answers that wait for all of that host's copies would never come.
 */
public final class Auditor implements Ledger.Listener {
  private static final int UNCHECKED_VERSIONS = 2048;
  private final Ledger ledger;
  private final BackgroundWork background;
  private final Consumer<Command> leader;
  private final LinkedHashSet<String> due = new LinkedHashSet<>();
  private final Set<String> raised = new HashSet<>();

  public Auditor(Loop loop, Ledger ledger, Consumer<Command> leader) {
    this.ledger = ledger;
    this.background = new BackgroundWork(loop);
    this.leader = leader;
  }

  @Override
  public void appended(ConversationCopy copy, Segment segment) {
    if (copy.hosted()) {
      return;
    }
    if (segment.endsAtRaise() && DomainLevels.own(ledger.format()) < Levels.NEWEST) {
      raised.add(copy.id());
    }
    if (raised.contains(copy.id()) || (!copy.pinned() && copy.unchecked() >= UNCHECKED_VERSIONS)) {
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
      if ((raised.contains(copy.id()) || copy.version() - copy.unchecked() < copy.storedVersion())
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
    raised.remove(due.removeFirst());
    return !due.isEmpty();
  }
}
