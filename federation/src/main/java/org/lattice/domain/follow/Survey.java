package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.link.Link;
import org.lattice.platform.Alarm;
import org.lattice.platform.Loop;

/**
 * Asks a host that has a new epoch, or a shorter log, about each of its conversations that we hold.
 * It may have lost or replaced versions of any, and a listing shows only those in which it has more
 * than we do.
 */
final class Survey {
  private static final int MOST_ASKED = 256;
  private static final long LOOK_NANOS = 50 * MILLI;

  private final Ledger ledger;
  private final Link link;
  private final Fetcher fetcher;
  private final Alarm look;
  private final List<Fetch> asked = new ArrayList<>();

  /** The last conversation asked about, or null once there are no more. */
  private @Nullable String after;

  Survey(Loop loop, Ledger ledger, Link link, Fetcher fetcher) {
    this.ledger = ledger;
    this.link = link;
    this.fetcher = fetcher;
    this.look = new Alarm(loop, this::resume);
  }

  void start() {
    after = "";
    resume();
  }

  /** Whether each conversation agrees with the host's, or is noted in the log. */
  boolean isDone() {
    return after == null && asked.isEmpty();
  }

  void resume() {
    asked.removeIf(fetch -> fetch.state == Fetch.State.DONE || fetch.noted || !fetch.check);
    int room = MOST_ASKED - asked.size();
    if (after != null && room > 0 && fetcher.fetches().size() + room <= Fetcher.MOST_FETCHES) {
      List<String> ids = ledger.cache().ids(link.peer() + "/", after, room);
      for (String id : ids) {
        ConversationCopy copy = ledger.conversation(id);
        Fetch fetch = copy.version() > 0 ? fetcher.check(copy, false) : null;
        if (fetch != null) {
          asked.add(fetch);
        }
      }
      after = ids.size() < room ? null : ids.getLast();
    }
    if (!isDone() && link.isConnected()) {
      look.after(LOOK_NANOS);
    }
  }
}
