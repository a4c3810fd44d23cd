package org.lattice.document;

import java.util.ArrayList;
import java.util.List;

/**
 * Moves a writer's newest operations to a later base, so that edits made at several versions can
 * share a delta. Only inserts shift positions, so only other writers' inserts change them.
 */
final class UnsentOps {
  private UnsentOps() {}

  /**
   * Changes {@code ops} to what they would be had {@code remote} come before them.
   *
   * @param remote as the writer's document applied it: after {@code ops}, counting all items
   */
  static void follow(List<Op> ops, Op.Edit remote) {
    int at = 0;
    for (int i = 0; i < remote.steps().size(); i++) {
      Step step = remote.steps().get(i);
      at += step.keep();
      if (step instanceof Step.Insert) {
        followInsert(ops, remote.message(), at, step.count());
      }
      at += step.count();
    }
  }

  /** Takes the insert back past each operation, newest first. */
  private static void followInsert(List<Op> ops, long message, int position, int count) {
    int gap = position;
    for (int i = ops.size() - 1; i >= 0; i--) {
      if (!(ops.get(i) instanceof Op.Edit own) || own.message() != message) {
        continue;
      }
      int at = 0;
      int inserted = 0;
      for (int s = 0; s < own.steps().size(); s++) {
        Step step = own.steps().get(s);
        int start = at + step.keep();
        at = start + step.count();
        if (gap < at) {
          ops.set(i, withRoom(own, s, gap - start, count));
          break;
        }
        inserted += step instanceof Step.Insert ? step.count() : 0;
      }
      gap -= inserted;
    }
  }

  /**
   * Makes a step keep {@code count} more items, or splits it around them if {@code offset} lies
   * inside it. That is never so for an insert, since others' items go after unsaved ones.
   */
  private static Op.Edit withRoom(Op.Edit edit, int index, int offset, int count) {
    List<Step> steps = new ArrayList<>(edit.steps());
    Step step = steps.get(index);
    if (offset <= 0) {
      steps.set(index, step.moved(step.keep() + count, step.count()));
    } else {
      steps.set(index, step.moved(step.keep(), offset));
      steps.add(index + 1, step.moved(count, step.count() - offset));
    }
    return new Op.Edit(edit.message(), steps);
  }
}
