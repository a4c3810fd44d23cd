package org.lattice.document;

/** Holds one delta's edits to the {@link Limits} on memory and work, before they are applied. */
final class Budget {
  private static final int LEAST_STEP_BYTES = 4;

  private long touchedItems;
  private long mergedAttributeBytes;
  private long leastEntryBytes;

  /**
   * Counts a rebased edit that is about to be applied to {@code items}. Returns the most that the
   * totals can then be.
   */
  Totals charge(Op.Edit edit, ItemTree items, Totals totals) throws Refusal {
    Totals added = Totals.mostAddedBy(edit);
    int at = 0;
    for (int i = 0; i < edit.steps().size(); i++) {
      Step step = edit.steps().get(i);
      int count = step.count();
      at += step.keep();
      leastEntryBytes += LEAST_STEP_BYTES;
      if (step instanceof Step.Insert) {
        continue;
      }
      if (step instanceof Step.Format format) {
        mergedAttributeBytes +=
            (long) count * format.attributes().weight() + items.attributeWeight(at, at + count);
        leastEntryBytes += format.attributes().textBytes();
      }
      touchedItems += count;
      at += count;
    }
    check(items.size() + added.items(), Limits.MESSAGE_ITEMS, "characters in a message");
    checkWork(touchedItems, mergedAttributeBytes);
    checkGrowth(totals, added.bytes());
    // Entry.of has the exact check; this one saves encoding an enormous entry to find out.
    Entry.checkSize(leastEntryBytes);
    return totals.plus((int) added.items(), added.attributeWeight());
  }

  static void checkWork(long touchedItems, long mergedAttributeBytes) throws Refusal {
    check(touchedItems, Limits.TOUCHED_ITEMS, "characters changed by one delta");
    check(mergedAttributeBytes, Limits.MERGED_ATTRIBUTE_BYTES, "bytes formatted by one delta");
  }

  static void checkGrowth(Totals totals, long bytes) throws Refusal {
    check(totals.bytes() + bytes, Limits.CONVERSATION_BYTES, "bytes in a conversation");
  }

  static void check(long value, long limit, String what) throws Refusal {
    if (value > limit) {
      throw new Refusal(Refusal.TOO_LARGE, "There may be at most " + limit + " " + what + ".");
    }
  }
}
