package org.lattice.domain.follow;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.Collections;
import org.lattice.document.Delta;

/**
 * The changes of access that are on their way into the log, and their authors' deltas behind them.
 * Those have no place in {@link Lines} yet. So none is sent, and each takes its place when its own
 * command has been applied, which is in the order that they came.
 */
final class Unapplied {
  private final Multiset<Lines.Line> changes = HashMultiset.create();
  private final ListMultimap<WriterProgress.Key, Long> numbers = LinkedListMultimap.create();

  boolean hasChange(String conversation, String author) {
    return !changes.isEmpty() && changes.contains(new Lines.Line(conversation, author));
  }

  /** Whether the delta is such a change or behind one. It then stays until it is removed. */
  boolean add(String conversation, Delta delta) {
    String author = delta.writer().author();
    if (Lines.isChange(delta)) {
      changes.add(new Lines.Line(conversation, author));
    }
    return hasChange(conversation, author)
        && numbers.put(new WriterProgress.Key(conversation, delta.writer()), delta.number());
  }

  void remove(String conversation, Delta delta) {
    if (Lines.isChange(delta)) {
      changes.remove(new Lines.Line(conversation, delta.writer().author()));
    }
    numbers.remove(new WriterProgress.Key(conversation, delta.writer()), delta.number());
  }

  /** The number up to which none of the writer's deltas is here. */
  long clearThrough(WriterProgress writer) {
    return numbers.isEmpty() || !numbers.containsKey(writer.key)
        ? Long.MAX_VALUE
        : Collections.min(numbers.get(writer.key)) - 1;
  }
}
