package org.lattice.document;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The work of applying operations beyond what their size shows: a few bytes can format millions of
 * items. It is counted in items, of which a million take some tens of milliseconds.
 */
final class Effort {
  private static final int MERGED_BYTES_PER_ITEM = 16;

  /** The {@link Budget} ends any delta's work there. */
  private static final long MOST =
      Limits.TOUCHED_ITEMS + Limits.MERGED_ATTRIBUTE_BYTES / MERGED_BYTES_PER_ITEM;

  private Effort() {}

  /** Errs on the high side. The operations need not fit. */
  static long of(List<Op> ops, Document document) {
    long effort = 0;
    boolean sets = false;
    // Earlier operations may have heaped these on the items that later ones format.
    Set<Attributes> given = ops.size() == 1 ? null : new HashSet<>();
    long givenWeight = 0;
    for (int i = 0; i < ops.size(); i++) {
      if (ops.get(i) instanceof Op.Edit edit) {
        effort += of(edit, document, givenWeight);
        givenWeight += given == null ? 0 : weightOfNew(edit, given);
      }
      sets |= ops.get(i) instanceof Op.SetAttribute;
    }
    effort += sets ? document.ownAttributes().weight() / MERGED_BYTES_PER_ITEM : 0;
    return Math.min(effort, MOST);
  }

  private static long weightOfNew(Op.Edit edit, Set<Attributes> known) {
    long weight = 0;
    for (Step step : edit.steps()) {
      Attributes attributes =
          switch (step) {
            case Step.Insert insert -> insert.attributes();
            case Step.Format format -> format.attributes();
            case Step.Delete _ -> Attributes.NONE;
          };
      weight += known.add(attributes) ? attributes.weight() : 0;
    }
    return weight;
  }

  private static long of(Op.Edit edit, Document document, long givenWeight) {
    long touched = 0;
    long formatted = 0;
    long merged = 0;
    for (int i = 0; i < edit.steps().size(); i++) {
      Step step = edit.steps().get(i);
      long count = step instanceof Step.Insert ? 0 : Math.min(step.count(), Limits.MESSAGE_ITEMS);
      touched += count;
      if (step instanceof Step.Format format) {
        formatted += count;
        merged += count * (format.attributes().weight() + givenWeight);
      }
    }
    Message message = merged == 0 ? null : document.find(edit.message());
    if (message != null) {
      merged += message.items.mostAttributeWeight((int) Math.min(formatted, Limits.MESSAGE_ITEMS));
    }
    return touched + merged / MERGED_BYTES_PER_ITEM;
  }
}
