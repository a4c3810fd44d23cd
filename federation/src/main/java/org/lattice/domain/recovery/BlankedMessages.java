package org.lattice.domain.recovery;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Attachment;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * The messages that a former member's history shows to be erased, by a mark that it never got. We
 * signed its blank versions, and an erased message has no letter but in those. So it cannot name
 * others. The only ones to be mistaken are those of nothing but asterisks, unless we still have
 * them.
 */
final class BlankedMessages {
  /** Each with the last version that has blank text of it. */
  private final Map<Long, Long> blanked = new HashMap<>();

  /** Those with text that is not blank. */
  private final Set<Long> readable = new HashSet<>();

  // Of those whose originals we have, the ones that are the same when blank, and the others.
  private final Set<Long> alike = new HashSet<>();
  private final Set<Long> unlike = new HashSet<>();

  /**
   * Takes the history's next segment, from its first on.
   *
   * @param own gives our entry of a version, if we have one
   */
  void read(Segment segment, LongFunction<@Nullable Entry> own) {
    for (Version version : segment.versions()) {
      List<Op> ops = version.entry().ops();
      List<Op> blank = segment.isBlank() ? Blanks.of(version.entry(), _ -> true).ops() : List.of();
      Entry ours = segment.isBlank() ? own.apply(version.number()) : null;
      for (int i = 0; i < ops.size(); i++) {
        if (ops.get(i) instanceof Op.Edit edit && has(edit, Step.Insert.class::isInstance)) {
          if (!segment.isBlank() || !blank.get(i).equals(edit)) {
            readable.add(edit.message());
          } else if (has(edit, BlankedMessages::isText)) {
            blanked.put(edit.message(), version.number());
            if (ours != null && !ours.delta().isBlank()) {
              (ours.ops().contains(edit) ? alike : unlike).add(edit.message());
            }
          }
        }
      }
    }
  }

  private static boolean has(Op.Edit edit, Predicate<Step> which) {
    return edit.steps().stream().anyMatch(which);
  }

  /** An anchor looks the same whether it is erased or not. */
  private static boolean isText(Step step) {
    return step instanceof Step.Insert insert && !insert.text().equals(Attachment.ITEM);
  }

  /** Each with a version through which it is erased. */
  Map<Long, Long> found() {
    Map<Long, Long> found = new HashMap<>(blanked);
    found.keySet().removeAll(readable);
    found.keySet().removeAll(Sets.difference(alike, unlike));
    return found;
  }
}
