package org.lattice.document;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Goes through a message's visible text, in as few spans as possible. */
final class Spans extends AbstractIterator<Span> {
  private final Iterator<Leaf> leaves;
  private Leaf leaf;
  private int from;

  Spans(ItemTree items) {
    leaves = items.leaves().iterator();
    leaf = leaves.next();
  }

  @Override
  protected @Nullable Span computeNext() {
    StringBuilder text = new StringBuilder();
    Attributes attributes = Attributes.NONE;
    while (from < leaf.size || leaves.hasNext()) {
      if (from == leaf.size) {
        leaf = leaves.next();
        from = 0;
        continue;
      }
      int to = leaf.alikeEnd(from);
      if (leaf.item(from) >= 0) {
        if (!text.isEmpty() && !leaf.attributes(from).equals(attributes)) {
          break;
        }
        attributes = leaf.attributes(from);
        text.append(leaf.text(from, to));
      }
      from = to;
    }
    return text.isEmpty() ? endOfData() : new Span(text.toString(), attributes);
  }
}
