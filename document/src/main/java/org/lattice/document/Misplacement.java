package org.lattice.document;

import java.util.ArrayList;
import java.util.List;

/**
 * An entry whose edits do what its delta says, but elsewhere. Hosts of release 0.2.0 made these in
 * conversations of very many writers, and signed history must still open.
 */
final class Misplacement {
  /** Release 0.2.0 rebased rightly while it had fewer writers to tell apart. */
  static final int LEAST_WRITERS = 1 << 20;

  private Misplacement() {}

  /** The writer as release 0.2.0 listed it in {@link RecentInserts}. */
  static int listedWriter(Stamp stamp) {
    return stamp.writer() % LEAST_WRITERS;
  }

  /** The version as release 0.2.0 listed it: the rest of the writer spilt into it. */
  static int listedVersion(Stamp stamp) {
    return stamp.version() | stamp.writer() / LEAST_WRITERS;
  }

  static boolean isOf(List<Op> recorded, Delta delta) {
    return actions(recorded).equals(actions(delta.ops()));
  }

  private static List<Op> actions(List<Op> ops) {
    return ops.stream().map(op -> op instanceof Op.Edit edit ? actions(edit) : op).toList();
  }

  /** Without positions, and with the pieces joined into which a rebase splits a range. */
  private static Op actions(Op.Edit edit) {
    List<Step> steps = new ArrayList<>();
    for (Step step : edit.steps()) {
      long count = step.count();
      if (!steps.isEmpty()
          && !(step instanceof Step.Insert)
          && steps.getLast().moved(0, 1).equals(step.moved(0, 1))) {
        count += steps.removeLast().count();
      }
      steps.add(step.moved(0, (int) Math.min(count, Integer.MAX_VALUE)));
    }
    return new Op.Edit(edit.message(), steps);
  }
}
