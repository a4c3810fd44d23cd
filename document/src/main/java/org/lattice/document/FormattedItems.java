package org.lattice.document;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/**
 * Where some consecutive edits of a message have formatted and inserted. Positions count all items
 * that it had after them. What was inserted amid formatted items counts as formatted too.
 */
record FormattedItems(RangeSet<Integer> formatted, RangeSet<Integer> inserted) {
  /** It joins halves, since moving every range for every edit could take minutes. */
  static FormattedItems by(List<Op.Edit> edits, Predicate<Step> formats) {
    if (edits.size() > 1) {
      int half = edits.size() / 2;
      FormattedItems first = by(edits.subList(0, half), formats);
      FormattedItems both = by(edits.subList(half, edits.size()), formats);
      both.formatted.addAll(both.moved(first.formatted));
      both.inserted.addAll(both.moved(first.inserted));
      return both;
    }
    FormattedItems items = new FormattedItems(TreeRangeSet.create(), TreeRangeSet.create());
    int end = 0;
    for (Step step : edits.isEmpty() ? List.<Step>of() : edits.getFirst().steps()) {
      int start = end + step.keep();
      end = start + step.count();
      if (step instanceof Step.Insert) {
        items.inserted.add(Range.closedOpen(start, end));
      } else if (formats.test(step)) {
        items.formatted.add(Range.closedOpen(start, end));
      }
    }
    return items;
  }

  /** Where ranges from before these edits lie after them. */
  private List<Range<Integer>> moved(RangeSet<Integer> ranges) {
    PeekingIterator<Range<Integer>> inserts =
        Iterators.peekingIterator(inserted.asRanges().iterator());
    int[] shift = {0};
    IntUnaryOperator next =
        item -> {
          while (inserts.hasNext() && inserts.peek().lowerEndpoint() <= item + shift[0]) {
            Range<Integer> insert = inserts.next();
            shift[0] += insert.upperEndpoint() - insert.lowerEndpoint();
          }
          return item + shift[0];
        };
    return ranges.asRanges().stream()
        .map(
            range ->
                Range.closedOpen(
                    next.applyAsInt(range.lowerEndpoint()),
                    next.applyAsInt(range.upperEndpoint() - 1) + 1))
        .toList();
  }
}
