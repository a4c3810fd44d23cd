package org.lattice.domain.current;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Map;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;

/**
 * Reads of followed conversations that nobody has open. A host sends their changes late, so the
 * first read asks it how far it is. That also has it send them at once for a while.
 */
final class Glances {
  /** Well within the time for which a host remembers that someone watches. */
  private static final long WATCHED_NANOS = 10 * SECOND;

  private static final long PATIENCE_NANOS = SECOND;

  /** By then a silent host has been called unreachable. */
  private static final long ANSWER_NANOS = 3 * SECOND;

  /** An answer comes after the history, and after all that the link has lost on the way. */
  private static final long ANSWER_AFTER_HISTORY_NANOS = 10 * SECOND;

  private static final int MOST_REMEMBERED = 16_384;

  private final Loop loop;
  private final Ledger ledger;
  private final Copies copies;
  private final Waits waits;
  private final Map<String, Glance> glances = new LruMap<>(MOST_REMEMBERED);

  private final class Glance {
    final String conversation;
    final long startNanos = loop.nanos();
    final HostQuestion question;
    long readNanos = startNanos;
    long dueNanos = startNanos + ANSWER_NANOS;
    long seenVersion;
    boolean seenBehind;
    boolean settled;

    Glance(ConversationCopy copy, String address) {
      this.conversation = copy.id();
      this.seenVersion = copy.version();
      this.question = copies.ask(copy, address, this::isWanted, () -> waits.wake(conversation));
    }

    boolean isRecent() {
      return loop.nanos() - readNanos < WATCHED_NANOS;
    }

    boolean isOpen() {
      // A later cut of the history does not undo it.
      settled = settled || question.endsBy(ledger.conversation(conversation).version());
      return isRecent() && !settled;
    }

    boolean isWanted() {
      if (isRecent() && isWatched(ledger.conversation(conversation))) {
        readNanos = loop.nanos();
      }
      return isOpen();
    }
  }

  Glances(Loop loop, Ledger ledger, Copies copies, Waits waits) {
    this.loop = loop;
    this.ledger = ledger;
    this.copies = copies;
    this.waits = waits;
  }

  void read(ConversationCopy copy, String address) {
    Glance glance = glances.get(copy.id());
    if (glance != null && glance.isRecent()) {
      glance.readNanos = loop.nanos();
    } else if (!isWatched(copy)) {
      doubt(copy, address);
    }
  }

  /** Asks the host anew, even if the copy is watched: what the host sent may have been dropped. */
  void doubt(ConversationCopy copy, String address) {
    glances.put(copy.id(), new Glance(copy, address));
  }

  /** Whether the host has been asked, and may have had more than the copy has. */
  boolean mayLack(String conversation) {
    Glance glance = glances.get(conversation);
    return glance != null && glance.isOpen();
  }

  /** Whether a read would not need to ask the host anew. */
  boolean isAsked(ConversationCopy copy) {
    Glance glance = glances.get(copy.id());
    return (glance != null && glance.isRecent()) || isWatched(copy);
  }

  /** For how much longer any read waits for what the host held back. */
  long patienceNanos(String conversation) {
    Glance glance = glances.get(conversation);
    return glance != null && glance.isOpen()
        ? glance.startNanos + PATIENCE_NANOS - loop.nanos()
        : 0;
  }

  /**
   * For how much longer the host's word on a copy that is not live can be expected. It cannot while
   * the copy is known to be {@code behind}. Ask again by then, which keeps the question open.
   */
  long answerDueNanos(ConversationCopy copy, boolean behind) {
    Glance glance = glances.get(copy.id());
    if (glance == null || !glance.isRecent()) {
      return 0;
    }
    if (!behind
        && (glance.seenBehind || (glance.isOpen() && copy.version() > glance.seenVersion))) {
      glance.dueNanos = loop.nanos() + ANSWER_AFTER_HISTORY_NANOS;
    }
    glance.seenBehind = behind;
    glance.seenVersion = copy.version();
    glance.readNanos = loop.nanos();
    return behind ? 0 : Math.min(glance.dueNanos - loop.nanos(), WATCHED_NANOS / 2);
  }

  private static boolean isWatched(ConversationCopy copy) {
    ConversationCopy.Reader reader = copy.reader();
    return reader != null && reader.isWatched();
  }
}
