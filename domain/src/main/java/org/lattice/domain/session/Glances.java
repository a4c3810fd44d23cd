package org.lattice.domain.session;

import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Map;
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
  private static final long LOOK_NANOS = 5 * MILLI;
  private static final int MOST_REMEMBERED = 16_384;

  private final Loop loop;
  private final Ledger ledger;
  private final HostHeads hostHeads;
  private final Map<String, Glance> glances = new LruMap<>(MOST_REMEMBERED);

  private final class Glance {
    final String conversation;
    final long startNanos = loop.nanos();
    final HostHeads.Question question;
    long readNanos = startNanos;

    Glance(String conversation, String address) {
      this.conversation = conversation;
      this.question = hostHeads.ask(conversation, address, this::isOpen, () -> {});
    }

    boolean isRecent() {
      return loop.nanos() - readNanos < WATCHED_NANOS;
    }

    boolean isOpen() {
      return isRecent() && !question.endsBy(ledger.conversation(conversation).version());
    }
  }

  Glances(Loop loop, Ledger ledger, HostHeads hostHeads) {
    this.loop = loop;
    this.ledger = ledger;
    this.hostHeads = hostHeads;
  }

  /** Runs {@code done} once the copy has what the host had, or that has taken too long. */
  void catchUp(String conversation, String address, Runnable done) {
    Glance glance = glances.get(conversation);
    if (glance == null || !glance.isRecent()) {
      glance = new Glance(conversation, address);
      glances.put(conversation, glance);
    }
    glance.readNanos = loop.nanos();
    await(glance, done);
  }

  /** Whether the host has been asked, and the copy may lack what it has. */
  boolean isOpen(String conversation) {
    Glance glance = glances.get(conversation);
    return glance != null && glance.isOpen();
  }

  private void await(Glance glance, Runnable done) {
    if (glance.isOpen() && loop.nanos() - glance.startNanos < PATIENCE_NANOS) {
      loop.schedule(LOOK_NANOS, () -> await(glance, done));
    } else {
      done.run();
    }
  }
}
