package org.lattice.domain.ledger;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Ledger.Listener;
import org.lattice.domain.proto.LedgerProto.Round;
import org.lattice.platform.Loop;
import org.lattice.platform.StorageException;

/**
 * Tells a {@link Ledger}'s listeners of an entry's effects. They decide nothing, so one that throws
 * at news of a conversation stops neither the entry nor the others. But it may be half changed, so
 * the replica soon starts afresh.
 */
final class Announcer {
  /** A fresh start interrupts everyone, and the fault may come again with each keystroke. */
  private static final long LEAST_LIFE_NANOS = 60 * SECOND;

  final List<Listener> listeners = new ArrayList<>();

  private final Loop loop;
  private final long openedNanos;
  private final List<Event> events = new ArrayList<>();
  private boolean hasFailed;

  private record Event(@Nullable String conversation, Consumer<Listener> news) {}

  Announcer(Loop loop) {
    this.loop = loop;
    this.openedNanos = loop.nanos();
  }

  void applying(Round round) {
    listeners.forEach(listener -> listener.applying(round));
  }

  void add(@Nullable String conversation, Consumer<Listener> news) {
    events.add(new Event(conversation, news));
  }

  void tellAll() {
    for (Event event : events) {
      for (int i = 0; i < listeners.size(); i++) {
        tell(listeners.get(i), event);
      }
    }
    events.clear();
  }

  boolean callsForFreshStart() {
    return hasFailed && loop.nanos() - openedNanos >= LEAST_LIFE_NANOS;
  }

  private void tell(Listener listener, Event event) {
    try {
      event.news().accept(listener);
    } catch (RuntimeException | StackOverflowError e) {
      if (event.conversation() == null || e instanceof StorageException) {
        throw e;
      }
      hasFailed = true;
      loop.survive(
          new IllegalStateException(
              "a change of " + event.conversation() + " was not passed on", e));
    }
  }
}
