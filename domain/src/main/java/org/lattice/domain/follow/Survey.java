package org.lattice.domain.follow;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Office;
import org.lattice.domain.link.Link;
import org.lattice.domain.schedule.Alarm;

/**
 * Asks a host that has a new epoch about each of its conversations that we hold. It may have lost
 * or replaced versions of any, and a listing shows only those in which it has more than we do.
 */
final class Survey {
  private static final int MOST_ASKED = 256;
  private static final long LOOK_NANOS = 50 * MILLI;

  private final Office office;
  private final Link link;
  private final Fetcher fetcher;
  private final Alarm look;
  private final List<Lack> asked = new ArrayList<>();

  /** The last conversation asked about, or null once there are no more. */
  private @Nullable String after;

  Survey(Office office, Link link, Fetcher fetcher) {
    this.office = office;
    this.link = link;
    this.fetcher = fetcher;
    this.look = new Alarm(office.loop(), this::look);
  }

  void start() {
    after = "";
    look();
  }

  void back() {
    look();
  }

  void close() {
    after = null;
    asked.clear();
  }

  /** Whether each conversation agrees with the host's, or is stopped in the log. */
  boolean isDone() {
    return after == null && asked.isEmpty();
  }

  private void look() {
    asked.removeIf(lack -> lack.closed || lack.recorded || !lack.inquiry);
    int room = MOST_ASKED - asked.size();
    if (after != null && room > 0 && !fetcher.isFull()) {
      List<String> ids = office.ledger().library().ids(link.peer() + "/", after, room);
      ids.stream().map(office::book).forEach(book -> fetcher.recheck(book, asked::add));
      after = ids.size() < room ? null : ids.getLast();
    }
    if (!isDone() && link.reachable()) {
      look.after(LOOK_NANOS);
    }
  }
}
