package org.lattice.document;

/** Sums over a conversation's messages. They follow from its content alone, not from its layout. */
record Totals(int messages, long items, long attributeWeight) {
  static final Totals ZERO = new Totals(0, 0, 0);

  static Totals mostAddedBy(Op op) {
    if (!(op instanceof Op.Edit edit)) {
      return op instanceof Op.AddMessage ? ZERO.plusMessage() : ZERO;
    }
    long items = 0;
    long weight = 0;
    for (int i = 0; i < edit.steps().size(); i++) {
      Step step = edit.steps().get(i);
      if (step instanceof Step.Insert insert) {
        items += step.count();
        weight += (long) step.count() * insert.attributes().weight();
      } else if (step instanceof Step.Format format) {
        weight += (long) step.count() * format.attributes().weight();
      }
    }
    return new Totals(0, items, weight);
  }

  Totals plusMessage() {
    return new Totals(messages + 1, items, attributeWeight);
  }

  Totals plus(ItemTree tree) {
    return plus(tree.size(), tree.attributeWeight());
  }

  Totals plus(int moreItems, long moreWeight) {
    return new Totals(messages, items + moreItems, attributeWeight + moreWeight);
  }

  /** As {@link Conversation#bulk} counts. */
  long bulk() {
    return (long) messages * Limits.MESSAGE_WEIGHT + items * Integer.BYTES + attributeWeight;
  }

  /** As {@link Limits#CONVERSATION_BYTES} counts. */
  long bytes() {
    return (long) messages * Limits.MESSAGE_WEIGHT + items * Limits.ITEM_WEIGHT + attributeWeight;
  }
}
