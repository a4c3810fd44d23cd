package org.lattice.domain.inbox;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/** Every edit of a followed conversation is held for a moment. This finds those that stay. */
final class LingeringHolds {
  private static final long PATIENCE_NANOS = SECOND;

  private final Ledger ledger;
  private final BiConsumer<String, String> found;
  private final Alarm alarm;

  // A delta's number for each writer: held since the last look, and before it.
  private Map<Hold, Long> newer = new LinkedHashMap<>();
  private Map<Hold, Long> older = Map.of();

  private record Hold(String conversation, WriterId writer) {}

  /** {@code found} takes an author and a conversation. */
  LingeringHolds(Loop loop, Ledger ledger, BiConsumer<String, String> found) {
    this.ledger = ledger;
    this.found = found;
    this.alarm = new Alarm(loop, this::look);
  }

  void add(ConversationCopy copy, WriterId writer) {
    newer.put(new Hold(copy.id(), writer), copy.outbox().lastNumber(writer));
    alarm.within(PATIENCE_NANOS);
  }

  private void look() {
    older.forEach(
        (hold, number) -> {
          if (ledger.holds(hold.conversation())
              && ledger.conversation(hold.conversation()).outbox().find(hold.writer(), number)
                  != null) {
            found.accept(hold.writer().author(), hold.conversation());
          }
        });
    older = newer;
    newer = new LinkedHashMap<>();
    if (!older.isEmpty()) {
      alarm.within(PATIENCE_NANOS);
    }
  }
}
