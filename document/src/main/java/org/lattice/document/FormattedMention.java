package org.lattice.document;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What has become of the text that one version formatted as a mention.
 *
 * @param position the visible one of the first item that still is that mention, or -1
 * @param deletions if there is none, the versions that deleted some of the text
 */
public record FormattedMention(int position, Set<Long> deletions) {
  /** The operations are the version's as rebased. */
  public static FormattedMention of(
      Conversation document, long message, String whom, long version, List<Op> ops) {
    RangeSet<Integer> formatted = formatted(ops, message, whom);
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

  private static RangeSet<Integer> formatted(List<Op> ops, long message, String whom) {
    List<Op.Edit> edits = new ArrayList<>();
    for (Op op : ops) {
      if (op instanceof Op.Edit edit && edit.message() == message) {
        edits.add(edit);
      }
    }
    Predicate<Step> mentions = step -> whom.equals(Mentions.attributesOf(step).get(Mentions.KEY));
    return FormattedItems.by(edits, mentions).formatted();
  }
}
