package org.lattice.document;

import java.util.ArrayList;
import java.util.List;

/** Deleted items, then live items that share their attributes. */
record Run(int deleted, String text, Attributes attributes) {
  /** A message's items in as few runs as possible. */
  static List<Run> of(ItemTree items) {
    List<Run> runs = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    Attributes attributes = Attributes.NONE;
    int deleted = 0;
    for (Leaf leaf : items.leaves()) {
      for (int i = 0; i < leaf.size; i++) {
        int item = leaf.item(i);
        if (!text.isEmpty() && (item < 0 || !leaf.attributes(i).equals(attributes))) {
          runs.add(new Run(deleted, text.toString(), attributes));
          text.setLength(0);
          deleted = 0;
        }
        attributes = leaf.attributes(i);
        if (item < 0) {
          deleted++;
        } else {
          text.appendCodePoint(item);
        }
      }
    }
    if (deleted > 0 || !text.isEmpty()) {
      runs.add(new Run(deleted, text.toString(), attributes));
    }
    return runs;
  }
}
