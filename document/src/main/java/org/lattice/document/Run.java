package org.lattice.document;

/** Deleted items, then live items that share their attributes. */
record Run(int deleted, String text, Attributes attributes) {
  interface Action<E extends Exception> {
    void accept(Run run) throws E;
  }

  /** A message's items in as few runs as possible, one at a time. */
  static <E extends Exception> void forEach(ItemTree items, Action<E> action) throws E {
    StringBuilder text = new StringBuilder();
    Attributes attributes = Attributes.NONE;
    int deleted = 0;
    for (Leaf leaf : items.leaves()) {
      for (int from = 0, to; from < leaf.size; from = to) {
        to = leaf.alikeEnd(from);
        boolean live = leaf.item(from) >= 0;
        if (!text.isEmpty() && !(live && leaf.attributes(from).equals(attributes))) {
          action.accept(new Run(deleted, text.toString(), attributes));
          text.setLength(0);
          deleted = 0;
        }
        attributes = leaf.attributes(from);
        if (live) {
          text.append(leaf.text(from, to));
        } else {
          deleted += to - from;
        }
      }
    }
    if (deleted > 0 || !text.isEmpty()) {
      action.accept(new Run(deleted, text.toString(), attributes));
    }
  }
}
