package org.lattice.domain.program;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lattice.document.WriterId;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.HandBacks;
import org.lattice.domain.ledger.Ledger;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Version;

/**
 * Looks in a history for a write and its {@link HandBacks hand-backs}, in steps, where there is no
 * room for the document.
 */
final class WriterSearch {
  private final Set<WriterId> writers;

  /** They have no entry up to this version, in the history as of {@link #retreatIndex}. */
  private long searched;

  private long retreatIndex;

  WriterSearch(WriterId writer) {
    this.writers = new HashSet<>(HandBacks.writersAfter(writer));
    writers.add(writer);
  }

  /** Whether the history has none of their entries. If not, that may take more {@link #step}s. */
  boolean isInVain(ConversationCopy copy) {
    if (retreatIndex != copy.retreatIndex() || searched > copy.version()) {
      retreatIndex = copy.retreatIndex();
      searched = 0;
    }
    return searched == copy.version();
  }

  /** Their first version, if that is in the next segment. */
  @Nullable Version step(Ledger ledger, ConversationCopy copy) {
    Segment segment = ledger.histories().after(copy, searched);
    for (Version version : segment.versionsAfter(searched)) {
      if (writers.contains(version.writer())) {
        return version;
      }
    }
    searched = segment.end();
    return null;
  }
}
