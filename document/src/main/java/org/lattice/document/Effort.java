package org.lattice.document;

import java.util.List;

/**
 * The work of applying operations beyond what their size shows: a few bytes can format millions of
 * items. It is counted in items, of which a million take some tens of milliseconds.
 */
final class Effort {
  private static final int MERGED_BYTES_PER_ITEM = 16;

  private Effort() {}

  /** Errs on the high side. The operations need not fit. */
  static long of(List<Op> ops, Document document) {
    long effort = 0;
    for (int i = 0; i < ops.size(); i++) {
      if (ops.get(i) instanceof Op.Edit edit) {
        effort += of(edit, document);
      }
    }
    return effort;
  }

  private static long of(Op.Edit edit, Document document) {
    long touched = 0;
    long formatted = 0;
    long merged = 0;
    for (int i = 0; i < edit.steps().size(); i++) {
      Step step = edit.steps().get(i);
      long count = step instanceof Step.Insert ? 0 : Math.min(step.count(), Limits.MESSAGE_ITEMS);
      touched += count;
      if (step instanceof Step.Format format) {
        formatted += count;
        merged += count * format.attributes().weight();
      }
    }
    Message message = merged == 0 ? null : document.find(edit.message());
    if (message != null) {
      merged += message.items.mostAttributeWeight((int) Math.min(formatted, Limits.MESSAGE_ITEMS));
    }
    return touched + merged / MERGED_BYTES_PER_ITEM;
  }
}
