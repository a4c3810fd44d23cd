package org.lattice.domain.program;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.lattice.document.Attributes;
import org.lattice.document.Blanks;
import org.lattice.document.Delta;
import org.lattice.document.Op;
import org.lattice.document.Step;

/**
 * Recognises a program's replacement, whether or not it was {@linkplain Change#anchored anchored}.
 */
final class Replacements {
  /** All of an edit but where it inserts. */
  private record Effect(
      long message,
      RangeSet<Long> deleted,
      RangeMap<Long, Attributes> formatted,
      String inserted,
      List<Attributes> insertedAttributes) {}

  private Replacements() {}

  static boolean mayBeOne(Delta delta) {
    return delta.number() == 1
        && delta.ops().size() == 1
        && delta.ops().getFirst() instanceof Op.Edit edit
        && edit.steps().stream().anyMatch(Step.Delete.class::isInstance)
        && edit.steps().stream().anyMatch(Step.Insert.class::isInstance);
  }

  /** Whether both replace the same items with the same text. */
  static boolean areAlike(Delta one, Delta other) {
    return mayBeOne(one)
        && mayBeOne(other)
        && one.baseVersion() == other.baseVersion()
        && Blanks.agree(one.baseHash(), other.baseHash())
        && effect(one).equals(effect(other));
  }

  private static Effect effect(Delta delta) {
    Op.Edit edit = (Op.Edit) delta.ops().getFirst();
    RangeSet<Long> deleted = TreeRangeSet.create();
    RangeMap<Long, Attributes> formatted = TreeRangeMap.create();
    StringBuilder inserted = new StringBuilder();
    List<Attributes> attributes = new ArrayList<>();
    long end = 0;
    for (Step step : edit.steps()) {
      long start = end + step.keep();
      end = step instanceof Step.Insert ? start : start + step.count();
      switch (step) {
        case Step.Delete _ -> deleted.add(Range.closedOpen(start, end));
        case Step.Format format ->
            formatted.putCoalescing(Range.closedOpen(start, end), format.attributes());
        case Step.Insert insert -> {
          inserted.append(insert.text());
          attributes.addAll(Collections.nCopies(insert.count(), insert.attributes()));
        }
      }
    }
    return new Effect(edit.message(), deleted, formatted, inserted.toString(), attributes);
  }
}
