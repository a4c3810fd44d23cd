package org.lattice.load.worker;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.lattice.load.imitation.HttpCalls;

/** Counts the HTTP calls of a worker's imitated pages, for its log. Thread safe. */
final class PagesCalls implements HttpCalls.Outcomes {
  private final Map<String, LongSummaryStatistics> millis = new TreeMap<>();

  private final Multiset<Integer> statuses = TreeMultiset.create();

  @Override
  public synchronized void ended(String path, int status, long nanos) {
    statuses.add(status);
    int query = path.indexOf('?');
    String kind = query < 0 ? path.substring(path.lastIndexOf('/') + 1) : path.substring(0, query);
    millis
        .computeIfAbsent(kind + " " + status, _ -> new LongSummaryStatistics())
        .accept(NANOSECONDS.toMillis(nanos));
  }

  /** How many tries have ended with each status, of which 0 is no answer. */
  synchronized String statuses() {
    return statuses.toString();
  }

  synchronized void log() {
    millis.forEach(
        (kind, times) ->
            WorkerMain.log(
                "pages' calls, %s: %d, after %.0f ms on average and %d at most"
                    .formatted(kind, times.getCount(), times.getAverage(), times.getMax())));
  }
}
