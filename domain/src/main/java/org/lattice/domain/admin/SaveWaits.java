package org.lattice.domain.admin;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;

/**
 * How long edits have lately had to wait for each host. It follows one edit of each outbox at a
 * time, from look to look, so typing pays nothing for it. It never overstates a wait.
 */
public final class SaveWaits {
  /** A wait is remembered for one to two of these, so that no scrape falls between two edits. */
  private static final long PERIOD_NANOS = 15 * SECOND;

  private record Followed(WriterId writer, long number, long sinceNanos) {}

  private Map<String, Followed> followed = new HashMap<>();
  private Map<String, Long> thisPeriod = new HashMap<>();
  private Map<String, Long> lastPeriod = Map.of();
  private long periodStartNanos;

  public SaveWaits(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  /** Call it every second or two, and then {@link #note} the waits that are known elsewhere. */
  public void look(Ledger ledger, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      lastPeriod = thisPeriod;
      thisPeriod = new HashMap<>();
    }
    Map<String, Followed> still = new HashMap<>();
    for (ConversationCopy copy : ledger.copiesWithOutbox()) {
      Followed edit = followed.get(copy.id());
      if (edit == null || copy.outbox().find(edit.writer(), edit.number()) == null) {
        WriterId longestWaiting = copy.outbox().writers().iterator().next();
        edit = new Followed(longestWaiting, copy.outbox().lastNumber(longestWaiting), nowNanos);
      }
      still.put(copy.id(), edit);
      note(copy.host(), nowNanos - edit.sinceNanos());
    }
    followed = still;
  }

  public void note(String host, long waitedNanos) {
    thisPeriod.merge(host, waitedNanos, Math::max);
  }

  /** The longest wait for each host in the last 15 to 30 seconds. */
  public SortedMap<String, Double> longestSeconds() {
    SortedMap<String, Double> longest = new TreeMap<>();
    for (Map<String, Long> period : List.of(lastPeriod, thisPeriod)) {
      period.forEach((host, nanos) -> longest.merge(host, (double) nanos / SECOND, Math::max));
    }
    return longest;
  }
}
