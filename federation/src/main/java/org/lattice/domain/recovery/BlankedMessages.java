package org.lattice.domain.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.lattice.document.Attachment;
import org.lattice.document.Blanks;
import org.lattice.document.Entry;
import org.lattice.document.ErasureMark;
import org.lattice.document.Op;
import org.lattice.document.Step;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * The messages that a former member's history shows to be erased, by a mark that it never got. We
 * signed its blank versions, and an erased message has no letter but in those. So it cannot name
 * others, and the only ones to be mistaken are those that never had anything but asterisks.
 */
final class BlankedMessages {
  /** Since the last mark, each with the last version that has blank text of it. */
  private final Map<Long, Long> blanked = new HashMap<>();

  private final Set<Long> readable = new HashSet<>();

  /** Takes the history's next segment, from its first on. */
  void read(Segment segment) {
    for (Version version : segment.versions()) {
      Entry entry = version.entry();
      if (ErasureMark.is(entry.delta())) {
        blanked.clear();
      }
      List<Op> blank = segment.isBlank() ? Blanks.of(entry, _ -> true).ops() : List.of();
      for (int i = 0; i < entry.ops().size(); i++) {
        if (entry.ops().get(i) instanceof Op.Edit edit
            && has(edit, Step.Insert.class::isInstance)) {
          if (!segment.isBlank() || !blank.get(i).equals(edit)) {
            readable.add(edit.message());
          } else if (has(edit, BlankedMessages::isText)) {
            blanked.put(edit.message(), version.number());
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
    return found;
  }
}
