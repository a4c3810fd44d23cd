package org.lattice.document;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Text that one step deletes. A document keeps none, so it is read before the step is applied.
 *
 * @param position of its first letter, among the message's visible items at that moment
 */
public record Deletion(long message, int position, String text) {
  /** Those of the entry that comes next in the document's history, in order. */
  public static List<Deletion> by(Entry next, Conversation document) {
    List<Deletion> all = new ArrayList<>();
    if (next.ops().stream().noneMatch(Deletion::deletes)) {
      return all;
    }
    int version = (int) document.version() + 1;
    Stamp stamp = new Stamp(version, 0, new View(version, View.NO_WRITER));
    Map<Long, ItemTree> forks = new HashMap<>();
    for (Op op : next.ops()) {
      if (op instanceof Op.Edit edit) {
        Message message = document.find(edit.message());
        ItemTree items =
            forks.computeIfAbsent(
                edit.message(), _ -> message == null ? new ItemTree() : message.items.fork());
        read(edit, items, all);
        items.apply(edit, stamp);
      }
    }
    return all;
  }

  private static boolean deletes(Op op) {
    return op instanceof Op.Edit edit
        && edit.steps().stream().anyMatch(Step.Delete.class::isInstance);
  }

  private static void read(Op.Edit edit, ItemTree items, List<Deletion> into) {
    List<Leaf> leaves = items.leaves();
    int leaf = 0;
    int leafStart = 0;
    int at = 0;
    int gained = 0;
    for (Step step : edit.steps()) {
      at += step.keep();
      if (step instanceof Step.Insert) {
        gained += step.count();
        continue;
      }
      int end = at + step.count();
      if (step instanceof Step.Delete) {
        int position = items.liveBefore(at) + gained;
        StringBuilder text = new StringBuilder();
        for (; at < end; at++) {
          while (at >= leafStart + leaves.get(leaf).size) {
            leafStart += leaves.get(leaf++).size;
          }
          int item = leaves.get(leaf).item(at - leafStart);
          if (item >= 0) {
            text.appendCodePoint(item);
            gained--;
          }
        }
        if (!text.isEmpty()) {
          into.add(new Deletion(edit.message(), position, text.toString()));
        }
      }
      at = end;
    }
  }
}
