package org.lattice.document;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Converts visible positions to an edit, whose positions count deleted items too. */
final class VisibleEdits {
  private final IntUnaryOperator afterVisible;
  private final List<Step> steps = new ArrayList<>(2);
  private int at;

  private VisibleEdits(IntUnaryOperator afterVisible) {
    this.afterVisible = afterVisible;
  }

  /**
   * Converts the edits.
   *
   * @param afterVisible gives the position directly after the nth visible item, or -1 past the end;
   *     its arguments never decrease
   * @throws IndexOutOfBoundsException if an edit is outside the text
   * @throws IllegalArgumentException if the edits are out of order, invalid or change nothing
   */
  static Op.Edit toEdit(long message, List<VisibleEdit> edits, IntUnaryOperator afterVisible) {
    VisibleEdits converter = new VisibleEdits(afterVisible);
    int end = 0;
    for (VisibleEdit edit : edits) {
      if (edit.position() < 0 || edit.count() < 0 || edit.position() + edit.count() < 0) {
        throw outside();
      }
      checkArgument(edit.position() >= end, "edits must ascend without overlapping");
      converter.add(edit);
      end = edit.position() + edit.count();
    }
    return new Op.Edit(message, converter.steps);
  }

  /** Visible positions as they were at a version, among the items that existed then. */
  static IntUnaryOperator afterVisibleAt(ItemTree items, int version) {
    return new IntUnaryOperator() {
      private final List<Leaf> leaves = items.leaves();
      private int leafIndex;
      private int index;
      private int visible;
      private int existing;

      @Override
      public int applyAsInt(int count) {
        while (visible < count && leafIndex < leaves.size()) {
          Leaf leaf = leaves.get(leafIndex);
          if (index == 0 && visible + leaf.size <= count && leaf.isIntactSince(version)) {
            index = leaf.size;
            existing += leaf.size;
            visible += leaf.size;
          }
          for (; visible < count && index < leaf.size; index++) {
            existing += leaf.version(index) <= version ? 1 : 0;
            visible += leaf.wasLiveAt(index, version) ? 1 : 0;
          }
          if (index == leaf.size) {
            leafIndex++;
            index = 0;
          }
        }
        return visible == count ? existing : View.NOT_FOUND;
      }
    };
  }

  private void add(VisibleEdit edit) {
    if (edit instanceof VisibleEdit.Splice splice && !splice.text().isEmpty()) {
      int position = after(edit.position());
      steps.add(new Step.Insert(position - at, splice.text(), splice.attributes()));
      at = position;
    }
    if (edit.count() > 0) {
      // One range covers the deleted items in between too, which changes nothing for them.
      int start = after(edit.position() + 1) - 1;
      int end = after(edit.position() + edit.count());
      steps.add(
          edit instanceof VisibleEdit.Format format
              ? new Step.Format(start - at, end - start, format.attributes())
              : new Step.Delete(start - at, end - start));
      at = end;
    }
  }

  private int after(int visible) {
    int position = afterVisible.applyAsInt(visible);
    if (position == View.NOT_FOUND) {
      throw outside();
    }
    return position;
  }

  private static IndexOutOfBoundsException outside() {
    return new IndexOutOfBoundsException("an edit is outside the message's text");
  }
}
