package org.lattice.document;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What has become of the text that one version formatted as a mention.
 *
 * @param position the visible one of the first item that still is that mention, or -1
 * @param deletions if there is none, the versions that deleted some of the text
 */
public record FormattedMention(int position, Set<Long> deletions) {
  /** A delta that formats more of them is taken to have formatted the whole message. */
  private static final int MOST_RANGES = 64;

  /** The operations are the version's as rebased. */
  public static FormattedMention of(
      Conversation document, long message, String whom, long version, List<Op> ops) {
    RangeSet<Integer> formatted = TreeRangeSet.create(ranges(ops, message, whom));
    Set<Long> deletions = new HashSet<>();
    int before = 0;
    int then = 0;
    for (Leaf leaf : Mentions.leaves(document, message)) {
      boolean isNear = formatted.intersects(Range.closedOpen(then, then + leaf.size));
      for (int i = 0; i < leaf.size; i++) {
        if (leaf.version(i) > version) {
          continue;
        }
        if (isNear && formatted.contains(then)) {
          if (leaf.item(i) < 0) {
            deletions.add((long) ~leaf.item(i));
          } else if (whom.equals(leaf.attributes(i).get(Mentions.KEY))) {
            return new FormattedMention(before + leaf.liveBefore(i), Set.of());
          }
        }
        then++;
      }
      before += leaf.live;
    }
    deletions.removeIf(deletion -> deletion <= version);
    return new FormattedMention(-1, deletions);
  }

  /** They count all items that the message had after these operations. */
  private static List<Range<Integer>> ranges(List<Op> ops, long message, String whom) {
    List<Range<Integer>> ranges = new ArrayList<>();
    for (Op op : ops) {
      if (!(op instanceof Op.Edit edit) || edit.message() != message) {
        continue;
      }
      int end = 0;
      for (Step step : edit.steps()) {
        int start = end + step.keep();
        int count = step.count();
        end = start + count;
        if (step instanceof Step.Insert) {
          ranges.replaceAll(range -> afterInsert(range, start, count));
        } else if (whom.equals(Mentions.attributesOf(step).get(Mentions.KEY))) {
          ranges.add(Range.closedOpen(start, end));
        }
        if (ranges.size() > MOST_RANGES) {
          return List.of(Range.all());
        }
      }
    }
    return ranges;
  }

  private static Range<Integer> afterInsert(Range<Integer> range, int position, int count) {
    int from = range.lowerEndpoint();
    int to = range.upperEndpoint();
    return Range.closedOpen(
        position <= from ? from + count : from, position < to ? to + count : to);
  }
}
