package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.lattice.document.proto.DocumentProto;

/**
 * The client's side of a {@link Leap}, for one message. First {@link #inserts} gives it every item
 * that the host has. Then {@link #settle} deletes and formats them to match.
 */
final class Landing {
  private final ItemTree items;
  private final Stamp remote;
  private final Iterator<Leaf> leaves;
  private Leaf leaf;
  private int leafStart;
  private int index;

  private Landing(ItemTree items, Stamp remote) {
    this.items = items;
    this.remote = remote;
    this.leaves = items.leaves().iterator();
    this.leaf = leaves.next();
  }

  /** The unseen items as plain text, with a space for each deleted one. */
  static Op.Edit inserts(DocumentProto.Message target, DocumentProto.Unseen unseen) {
    StringBuilder all = new StringBuilder();
    long deleted = 0;
    for (DocumentProto.Run run : target.getRunsList()) {
      deleted += Integer.toUnsignedLong(run.getDeleted());
      checkArgument(deleted <= Limits.MESSAGE_ITEMS, "a message has too many items");
      all.repeat(' ', run.getDeleted()).append(run.getText());
    }
    String text = all.toString();
    List<Step> steps = new ArrayList<>(unseen.getCountsCount() / 2);
    try {
      for (int i = 0, end = 0; i < unseen.getCountsCount(); i += 2) {
        int start = text.offsetByCodePoints(end, unseen.getCounts(i));
        end = text.offsetByCodePoints(start, unseen.getCounts(i + 1));
        steps.add(
            new Step.Insert(unseen.getCounts(i), text.substring(start, end), Attributes.NONE));
      }
    } catch (IndexOutOfBoundsException e) {
      throw doesNotFit();
    }
    return new Op.Edit(target.getId(), steps);
  }

  static void settle(ItemTree items, DocumentProto.Message target, Stamp remote) {
    Landing landing = new Landing(items, remote);
    for (DocumentProto.Run run : target.getRunsList()) {
      String text = run.getText();
      landing.pass(run.getDeleted(), true, Attributes.NONE);
      landing.pass(
          text.codePointCount(0, text.length()), false, Ops.attributes(run.getAttributesList()));
    }
    if (landing.findSaved()) {
      throw doesNotFit();
    }
  }

  /** Makes the next saved items deleted, or else gives them the attributes. */
  private void pass(int count, boolean deleted, Attributes wanted) {
    for (int left = count; left > 0; ) {
      if (!findSaved()) {
        throw doesNotFit();
      }
      if (!deleted && wanted.isEmpty() && leaf.isPlainText()) {
        int end = leaf.afterSeen(index, left, remote.view());
        index = Math.min(end, leaf.size);
        left = end - index;
        continue;
      }
      int from = index;
      int most = from + Math.min(left, leaf.size - from);
      Attributes own = leaf.attributes(from);
      do {
        index++;
      } while (index < most && isSaved() && leaf.attributes(index).equals(own));
      left -= index - from;
      if (deleted) {
        items.delete(leafStart + from, leafStart + index, remote);
      } else if (!own.equals(wanted)) {
        items.format(leafStart + from, leafStart + index, own.formatTo(wanted), remote);
      }
    }
  }

  private boolean findSaved() {
    while (true) {
      for (; index < leaf.size; index++) {
        if (isSaved()) {
          return true;
        }
      }
      if (!leaves.hasNext()) {
        return false;
      }
      leafStart += leaf.size;
      leaf = leaves.next();
      index = 0;
    }
  }

  private boolean isSaved() {
    return leaf.version(index) <= remote.view().base();
  }

  private static IllegalArgumentException doesNotFit() {
    return new IllegalArgumentException("a leap's items are not those of this document");
  }
}
