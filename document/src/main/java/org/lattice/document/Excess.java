package org.lattice.document;

import org.jspecify.annotations.Nullable;

/**
 * What a delta shows by itself to be past the {@link Limits}, so that no conversation takes it. A
 * server refuses that before it logs the delta, or waits for the work that it claims. The answer
 * tells nothing about the conversation, so a stranger may have it too.
 */
public final class Excess {
  private Excess() {}

  /** Null if some conversation could take the delta. Cheap for a keystroke. */
  public static @Nullable Refusal of(Delta delta) {
    long touchedItems = 0;
    long mergedBytes = 0;
    try {
      for (int i = 0; i < delta.ops().size(); i++) {
        Op op = delta.ops().get(i);
        if (op instanceof Op.SetAttribute set) {
          checkKey(set);
          if (set.key().equals(ErasureMark.SALT) && !set.value().isEmpty()) {
            throw new Refusal(
                Refusal.DOES_NOT_FIT, "The attribute erase. is reserved for erasures.");
          }
        } else if (op instanceof Op.Edit edit) {
          for (int j = 0; j < edit.steps().size(); j++) {
            Step step = edit.steps().get(j);
            touchedItems += step instanceof Step.Insert ? 0 : step.count();
            if (step instanceof Step.Format format) {
              mergedBytes += (long) format.count() * format.attributes().weight();
            }
          }
        }
      }
      Budget.checkWork(touchedItems, mergedBytes);
      return null;
    } catch (Refusal refusal) {
      return refusal;
    }
  }

  static void checkKey(Op.SetAttribute set) throws Refusal {
    String banned = Controls.bannedBy(set);
    if (banned != null && banned.length() > Limits.BANNED_ADDRESS) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          "An address of over "
              + Limits.BANNED_ADDRESS
              + " characters cannot be banned. Remove the group, or add that person as a reader.");
    }
  }
}
