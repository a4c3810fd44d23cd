package org.lattice.document;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pairwise transformation: the definition of how concurrent operations merge. {@link Conversation}
 * and {@link LocalConversation} reach the same results without visiting each pair, and tests hold
 * them to it.
 */
public final class Transform {
  /**
   * Two concurrent lists of operations, each changed to apply after the other.
   *
   * @param earlier less whatever {@code later} overrides, so it may have fewer operations
   * @param later as the host records it
   */
  public record Result(List<Op> earlier, List<Op> later) {}

  /** A step, and the position where it acts. */
  private record Placed(int start, Step step) {
    int end() {
      return step instanceof Step.Insert ? start : start + step.count();
    }
  }

  private Transform() {}

  /** Both lists apply to one document, and the host orders {@code earlier} first. */
  public static Result transform(List<Op> earlier, List<Op> later) {
    List<Op> earlierAfter = new ArrayList<>(earlier.size());
    List<Op> laterAfter = new ArrayList<>(later);
    for (Op op : earlier) {
      Op first = op;
      for (int i = 0; first != null && i < laterAfter.size(); i++) {
        Op second = laterAfter.get(i);
        if (first instanceof Op.Edit a && second instanceof Op.Edit b) {
          if (a.message() == b.message()) {
            List<Placed> firstSteps = place(a);
            List<Placed> secondSteps = place(b);
            laterAfter.set(i, new Op.Edit(b.message(), shift(secondSteps, firstSteps, true)));
            List<Step> left = shift(mask(firstSteps, secondSteps), secondSteps, false);
            first = left.isEmpty() ? null : new Op.Edit(a.message(), left);
          }
        } else if (overrides(second, first)) {
          first = null;
        }
      }
      if (first != null) {
        earlierAfter.add(first);
      }
    }
    return new Result(earlierAfter, laterAfter);
  }

  private static boolean overrides(Op later, Op earlier) {
    if (later instanceof Op.SetAttribute a && earlier instanceof Op.SetAttribute b) {
      return a.key().equals(b.key());
    }
    String address = address(later);
    return address != null && address.equals(address(earlier));
  }

  private static @Nullable String address(Op op) {
    return switch (op) {
      case Op.SetParticipant set -> set.address();
      case Op.RemoveParticipant remove -> remove.address();
      default -> null;
    };
  }

  private static List<Placed> place(Op.Edit edit) {
    List<Placed> placed = new ArrayList<>(edit.steps().size());
    int at = 0;
    for (Step step : edit.steps()) {
      placed.add(new Placed(at + step.keep(), step));
      at = placed.getLast().end();
    }
    return placed;
  }

  /**
   * Moves steps past the other edit's inserts. Ranges split around them. Of two inserts in one gap,
   * the later goes left.
   */
  private static List<Step> shift(List<Placed> steps, List<Placed> other, boolean isLater) {
    List<Placed> inserts = new ArrayList<>(other);
    inserts.removeIf(placed -> !(placed.step instanceof Step.Insert));
    List<Step> shifted = new ArrayList<>(steps.size());
    int passed = 0;
    int at = 0;
    for (Placed placed : steps) {
      boolean isInsert = placed.step instanceof Step.Insert;
      int start = placed.start;
      do {
        int keep = start - at;
        int lastGapPassed = isInsert && isLater ? start - 1 : start;
        while (passed < inserts.size() && inserts.get(passed).start <= lastGapPassed) {
          keep += inserts.get(passed++).step.count();
        }
        int nextGap = passed < inserts.size() ? inserts.get(passed).start : Integer.MAX_VALUE;
        at = Math.min(placed.end(), nextGap);
        shifted.add(placed.step.moved(keep, isInsert ? placed.step.count() : at - start));
        start = at;
      } while (start < placed.end());
    }
    return shifted;
  }

  /** Takes from the earlier formats each attribute that a later one sets on the same item. */
  private static List<Placed> mask(List<Placed> earlier, List<Placed> later) {
    List<Placed> masked = new ArrayList<>(earlier.size());
    for (Placed placed : earlier) {
      if (!(placed.step instanceof Step.Format format)) {
        masked.add(placed);
        continue;
      }
      int at = placed.start;
      for (Placed winner : later) {
        int start = Math.max(at, winner.start);
        int end = Math.min(placed.end(), winner.end());
        if (start < end && winner.step instanceof Step.Format wins) {
          addFormat(masked, at, start, format.attributes());
          addFormat(masked, start, end, format.attributes().without(wins.attributes()));
          at = end;
        }
      }
      addFormat(masked, at, placed.end(), format.attributes());
    }
    return masked;
  }

  private static void addFormat(List<Placed> steps, int start, int end, Attributes attributes) {
    if (start < end && !attributes.isEmpty()) {
      steps.add(new Placed(start, new Step.Format(0, end - start, attributes)));
    }
  }
}
