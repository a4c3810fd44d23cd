package org.lattice.domain.inner;

import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.ledger.Keys;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.domain.ledger.Stored;
import org.lattice.domain.proto.InnerProto.Mark;
import org.lattice.domain.proto.InnerProto.MarkList;

/**
 * Lets a peer's one position stand for a place in each hosted shard's log. Each shard logs marks,
 * which are rising numbers with the index that its log had reached. A position means, at each
 * shard, the newest mark that is not after it, and a peer is told the least that all have passed.
 *
 * <p>The shards need not agree on anything. They keep their numbers close only so that little is
 * listed twice. A child has its parent's marks, and a forgotten mark only lists more.
 */
final class Marks {
  /** A position below this is an index from before the first split, which all shards share. */
  static final long FIRST = 1L << 62;

  private static final int MOST = 96;

  private final LeaderTerm term;

  /** Those that are committed, oldest first. */
  private List<Mark> marks;

  private boolean logging;

  Marks(LeaderTerm term) {
    this.term = term;
    byte[] row = term.ledger().store().get(Keys.MARKS.of());
    marks = Stored.parse(MarkList.parser(), row == null ? Keys.NOTHING : row).getMarksList();
  }

  long newest() {
    return marks.isEmpty() ? FIRST - 1 : marks.getLast().getNumber();
  }

  /** Logs the next, with at least this number. {@code done} runs once it counts. */
  void add(long least, Runnable done) {
    if (logging) {
      return;
    }
    logging = true;
    List<Mark> next = new ArrayList<>(marks);
    next.add(
        Mark.newBuilder()
            .setNumber(Math.max(least, newest() + 1))
            .setIndex(term.ledger().appliedIndex())
            .build());
    thin(next);
    MarkList row = MarkList.newBuilder().addAllMarks(next).build();
    term.rounds()
        .addUnhurried(
            Stored.write(Stored.put(Keys.MARKS.of(), row.toByteString())),
            () -> {
              marks = next;
              logging = false;
              done.run();
            });
  }

  /** Whether this log has come as far as that position. */
  boolean hasReached(long position) {
    return position < FIRST
        ? position >= 0 && position <= term.ledger().appliedIndex()
        : position <= newest();
  }

  long indexOf(long position) {
    if (position < FIRST) {
      return position;
    }
    for (Mark mark : marks.reversed()) {
      if (mark.getNumber() <= position) {
        return mark.getIndex();
      }
    }
    return 0;
  }

  /** The latest position that is surely not after an index, or 0. */
  long positionOf(long index) {
    for (Mark mark : marks.reversed()) {
      if (mark.getIndex() <= index) {
        return mark.getNumber();
      }
    }
    return 0;
  }

  /** Leaves gaps that grow with age, so a peer is listed little more than it was away for. */
  static void thin(List<Mark> marks) {
    if (marks.size() <= MOST) {
      return;
    }
    int needless = 1;
    for (int i = 2; i < marks.size() - 1; i++) {
      needless = worth(marks, i) < worth(marks, needless) ? i : needless;
    }
    marks.remove(needless);
  }

  private static double worth(List<Mark> marks, int i) {
    long gap = marks.get(i + 1).getNumber() - marks.get(i - 1).getNumber();
    return (double) gap / (marks.getLast().getNumber() - marks.get(i).getNumber());
  }
}
