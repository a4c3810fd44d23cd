package org.lattice.domain.standing;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.lattice.document.NoRoomException;
import org.lattice.document.Roster;
import org.lattice.document.SkimmedRoster;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Documents;
import org.lattice.domain.ledger.Ledger;
import org.lattice.protocol.Segment;

/**
 * Gives a review its roster: the checked document, or one skimmed from a followed history that is
 * too large for this node. That needs no check, since its host orders whatever a review submits.
 */
final class Rosters {
  private static final int MOST_KEPT = 64;

  private final Ledger ledger;

  /** Longest unused first. A review's rows stay for several passes. */
  private final SequencedMap<String, Skim> skims = new LinkedHashMap<>();

  /** {@code hash} is that of the roster's version. */
  private record Skim(SkimmedRoster roster, ByteString hash) {}

  Rosters(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * Null if it takes more steps, of which this was one.
   *
   * @throws NoRoomException if it does not fit, or the document has just turned out not to
   */
  @Nullable Roster atHead(ConversationCopy copy) throws Documents.FailedCheck {
    Documents documents = ledger.documents();
    if (copy.hosted() || !documents.isTooLarge(copy)) {
      return documents.advance(copy) ? null : documents.of(copy);
    }
    SkimmedRoster roster = skimmedSoFar(copy);
    long mostBytes = ledger.cache().budget().looseBytes() / 2;
    if (roster.weight() > mostBytes) {
      throw new NoRoomException(copy.id());
    }
    if (roster.version() < copy.version()) {
      skims.remove(copy.id());
      Segment segment = ledger.histories().after(copy, roster.version());
      segment.versionsAfter(roster.version()).forEach(version -> roster.add(version.entry()));
      skims.put(copy.id(), new Skim(roster, segment.endHash()));
      forgetPast(mostBytes);
    }
    return roster.version() < copy.version() ? null : roster;
  }

  void forget() {
    skims.clear();
  }

  /** A cut may have taken what it had read. */
  private SkimmedRoster skimmedSoFar(ConversationCopy copy) {
    Skim skim = skims.remove(copy.id());
    if (skim == null
        || skim.roster().version() > copy.version()
        || !ledger.histories().hashAt(copy, skim.roster().version()).equals(skim.hash())) {
      return new SkimmedRoster(copy.id(), ledger.domain());
    }
    skims.put(copy.id(), skim);
    return skim.roster();
  }

  private void forgetPast(long mostBytes) {
    long bytes = skims.values().stream().mapToLong(skim -> skim.roster().weight()).sum();
    while (skims.size() > MOST_KEPT || (skims.size() > 1 && bytes > mostBytes)) {
      bytes -= skims.pollFirstEntry().getValue().roster().weight();
    }
  }
}
