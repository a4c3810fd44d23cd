package org.lattice.domain.ledger;

import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.document.Prerequisite;
import org.lattice.document.Refusal;
import org.lattice.document.WriterId;

/** Asked by a leader before it orders a delta, or sends it to its host. */
public final class Prerequisites {
  private Prerequisites() {}

  /** Why the delta must be refused, if one that it {@linkplain Prerequisite names} has been. */
  public static @Nullable Refusal unmet(Ledger ledger, ConversationCopy copy, Delta delta) {
    for (Prerequisite named : Prerequisite.of(delta)) {
      var refusal =
          ledger.refusals().of(copy, new WriterId(delta.writer().author(), named.writer()));
      if (refusal != null && refusal.getNumber() <= named.number()) {
        return new Refusal(
            Prerequisite.REFUSED,
            "Nobody was added, because an edit that you made before was refused. Check what they would read, and add them again.");
      }
    }
    return null;
  }
}
