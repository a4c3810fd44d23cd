package org.lattice.document;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * What others inserted after a writer's base, placed as the writer saw it arrive: it already
 * counted its own deltas that the host had yet to order.
 */
public final class OthersInserts {
  private static final int MOST_WORK = 1 << 20;
  private static final int WORK_PER_INSERT_KEPT = 32;

  private final WriterId writer;
  private final Deque<Insert> inserts = new ArrayDeque<>();
  private long work;

  private static final class Insert {
    final long version;
    final long message;
    final int count;
    long position;

    Insert(long version, long message, long position, int count) {
      this.version = version;
      this.message = message;
      this.position = position;
      this.count = count;
    }
  }

  public OthersInserts(WriterId writer) {
    this.writer = writer;
  }

  /** Takes the next version. Returns false if that is too much, and then this is of no more use. */
  public boolean add(long version, Entry entry) {
    boolean isOwn = entry.delta().writer().equals(writer);
    for (Op op : entry.ops()) {
      if (!(op instanceof Op.Edit edit)) {
        continue;
      }
      long position = 0;
      for (Step step : edit.steps()) {
        position += step.keep();
        if (step instanceof Step.Insert && isOwn) {
          putFirst(edit.message(), position, step.count());
        } else if (step instanceof Step.Insert) {
          inserts.add(new Insert(version, edit.message(), position, step.count()));
        }
        if (work + (long) WORK_PER_INSERT_KEPT * inserts.size() > MOST_WORK) {
          return false;
        }
        position += step.count();
      }
    }
    return true;
  }

  /** Hands over those up to a version. All the writer's saved deltas must have been added. */
  public void drain(long version, TypedText text) {
    while (!inserts.isEmpty() && inserts.getFirst().version <= version) {
      Insert insert = inserts.removeFirst();
      text.shift(insert.message, insert.position, insert.count);
    }
  }

  /** Takes an insert of the writer's back past the others', none of which it had seen. */
  private void putFirst(long message, long position, int count) {
    work += inserts.size();
    for (Iterator<Insert> earlier = inserts.descendingIterator(); earlier.hasNext(); ) {
      Insert other = earlier.next();
      if (other.message == message && position <= other.position) {
        other.position += count;
      } else if (other.message == message) {
        position -= other.count;
      }
    }
  }
}
