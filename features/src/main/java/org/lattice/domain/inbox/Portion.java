package org.lattice.domain.inbox;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lattice.protocol.proto.ClientProto.Status;

/**
 * All that one shard found in a {@link Stretch}, up to {@code end}.
 *
 * @param end null if its walk is over
 * @param partial see {@link InboxPage}
 */
public record Portion(List<Entry> entries, @Nullable Point end, long sinceIndex, boolean partial) {
  /**
   * One conversation.
   *
   * @param late whether the walk met it in its second part
   */
  public record Entry(long rank, boolean late, Summary summary, Status copy) {
    /** Where the walk met it. */
    Point met() {
      return new Point(late ? Point.BY_ID : rank, summary.id());
    }

    /** Where it stands on its page. */
    Point shown() {
      return new Point(rank, summary.id());
    }
  }

  /** The next places of a shard, before anything is known of what is there. */
  public record Prospect(List<Point> next, long sinceIndex, boolean partial) {}

  public List<Summary> summaries() {
    return entries.stream().map(Entry::summary).toList();
  }

  public Portion withCopies(Function<Summary, Status> judge) {
    List<Entry> judged =
        entries.stream()
            .map(one -> new Entry(one.rank, one.late, one.summary, judge.apply(one.summary)))
            .toList();
    return new Portion(judged, end, sinceIndex, partial);
  }
}
