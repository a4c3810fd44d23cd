package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.lattice.domain.lead.HostHeads;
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

  private static final long LOOK_NANOS = 5 * MILLI;
  private static final int MOST_REMEMBERED = 16_384;

  private final Loop loop;
  private final Ledger ledger;
  private final HostHeads hostHeads;
  private final Predicate<String> watched;
  private final Map<String, Glance> glances = new LruMap<>(MOST_REMEMBERED);

  private final class Glance {
    final String conversation;
    final long startNanos = loop.nanos();
    final HostHeads.Question question;
    long readNanos = startNanos;
    long dueNanos = startNanos + ANSWER_NANOS;
    long seenVersion;
    boolean seenBehind;
    boolean settled;

    Glance(String conversation, String address) {
      this.conversation = conversation;
      this.seenVersion = version();
      this.question = hostHeads.ask(conversation, address, this::isWanted, () -> {});
    }

    long version() {
      return ledger.conversation(conversation).version();
    }

    boolean isRecent() {
      return loop.nanos() - readNanos < WATCHED_NANOS;
    }

    boolean isOpen() {
      settled |= question.endsBy(version()); // A later cut of the history does not undo it.
      return isRecent() && !settled;
    }

    boolean isWanted() {
      if (isRecent() && watched.test(conversation)) {
        readNanos = loop.nanos();
      }
      return isOpen();
    }

    boolean isAwaited() {
      return loop.nanos() - startNanos < PATIENCE_NANOS && isOpen();
    }
  }

  /** {@code watched} says whether a conversation is open, so that its host holds nothing back. */
  Glances(Loop loop, Ledger ledger, HostHeads hostHeads, Predicate<String> watched) {
    this.loop = loop;
    this.ledger = ledger;
    this.hostHeads = hostHeads;
    this.watched = watched;
  }

  /** Runs {@code done} once each copy has what its host had, or that has taken too long. */
  void catchUp(List<String> conversations, String address, Runnable done) {
    for (String conversation : conversations) {
      Glance glance = glances.get(conversation);
      if (glance != null && glance.isRecent()) {
        glance.readNanos = loop.nanos();
      } else if (!watched.test(conversation)) {
        glances.put(conversation, new Glance(conversation, address));
      }
    }
    await(conversations, done);
  }

  /** Asks the host anew, even if the copy is watched: what the host sent may have been dropped. */
  void doubt(String conversation, String address) {
    glances.put(conversation, new Glance(conversation, address));
  }

  /** Whether the host has been asked, and may have had more than the copy has. */
  boolean mayLack(String conversation) {
    Glance glance = glances.get(conversation);
    return glance != null && glance.isOpen();
  }

  /** Whether a read would not need to ask the host anew. */
  boolean isAsked(String conversation) {
    Glance glance = glances.get(conversation);
    return (glance != null && glance.isRecent()) || watched.test(conversation);
  }

  /**
   * Whether the host's word on a copy that is not live can be expected soon. It cannot while the
   * copy is known to be {@code behind}.
   */
  boolean isAnswerDue(String conversation, boolean behind) {
    Glance glance = glances.get(conversation);
    if (glance == null || !glance.isRecent()) {
      return false;
    }
    if (!behind
        && (glance.seenBehind || (glance.isOpen() && glance.version() > glance.seenVersion))) {
      glance.dueNanos = loop.nanos() + ANSWER_AFTER_HISTORY_NANOS;
    }
    glance.seenBehind = behind;
    glance.seenVersion = glance.version();
    glance.readNanos = loop.nanos();
    return !behind && loop.nanos() - glance.dueNanos < 0;
  }

  private void await(List<String> conversations, Runnable done) {
    List<String> awaited = conversations.stream().filter(this::isAwaited).toList();
    if (awaited.isEmpty()) {
      done.run();
    } else {
      loop.schedule(LOOK_NANOS, () -> await(awaited, done));
    }
  }

  private boolean isAwaited(String conversation) {
    Glance glance = glances.get(conversation);
    return glance != null && glance.isAwaited();
  }
}
