package org.lattice.domain.recovery;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Blanks;
import org.lattice.domain.follow.CoveredHeads;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Hallmarks;
import org.lattice.domain.ledger.Histories;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Seam;
import org.lattice.domain.ledger.Timekeeper;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;

/**
 * A follower's copy of one of our own conversations, read in order and held against ours instead of
 * being logged. It finds where the two part, if they do, how the follower's ends, and which of its
 * heads are covered by later ones.
 */
final class Branch {
  private final Histories histories;
  private final Hallmarks hallmarks;
  private long start;
  private long reached;
  private Seam seam;
  private @Nullable Parting parting;
  private ByteString hash = ByteString.EMPTY;
  private BranchEnd end = new BranchEnd(0, 0, null);
  private boolean endCounts;
  private CoveredHeads heads = new CoveredHeads();
  private BlankedMessages blanked = new BlankedMessages();

  /**
   * The last version that both have, the follower's hashes of it and the next, and their segment.
   */
  private record Parting(long version, ByteString hash, ByteString nextHash, Segment segment) {}

  /** It starts again from version 0 if the two part, since a cut needs the earlier signatures. */
  Branch(Ledger ledger, long after) {
    this.histories = ledger.histories();
    this.hallmarks = ledger.hallmarks();
    this.start = after;
    this.reached = after;
    this.seam = new Seam(after);
  }

  long reached() {
    return reached;
  }

  BranchEnd end() {
    return end;
  }

  CoveredHeads heads() {
    return heads;
  }

  /** Null unless it has been read from the start to a head that counts. */
  @Nullable BlankedMessages blanked() {
    return start == 0 && endCounts ? blanked : null;
  }

  /** False if the key of its last head had ended. */
  boolean endCounts() {
    return endCounts;
  }

  /** Whether our history has all that was read. */
  boolean isWithin(ConversationCopy copy) {
    return parting == null
        && reached <= copy.version()
        && (hash.isEmpty() || Blanks.agree(hash, histories.hashAt(copy, reached)));
  }

  /** The last version in common. -1 unless they part there, as our history is now. */
  long partsAfter(ConversationCopy copy) {
    return parting != null
            && parting.version() < copy.version()
            && Blanks.agree(histories.hashAt(copy, parting.version()), parting.hash())
            && !histories.hashAt(copy, parting.version() + 1).equals(parting.nextHash())
        ? parting.version()
        : -1;
  }

  /** What continues our history with this one, once ours is cut where they part. */
  Command crossing(String ownDomain, Timekeeper time) {
    return seam.command(requireNonNull(parting).segment(), ownDomain, time);
  }

  /** Takes a segment that we signed, and that holds the version after {@link #reached}. */
  void read(ConversationCopy copy, Segment segment, boolean counts, long nowNanos)
      throws BadHistoryException {
    if (parting != null) {
      if (!Blanks.agree(segment.hashAt(reached), hash)) {
        throw discontinuous(segment);
      }
    } else if (reached <= copy.version()) {
      boolean parted = !agrees(copy, segment, reached);
      boolean parts = !agrees(copy, segment, Math.min(segment.end(), copy.version()));
      if (parted && reached == 0) {
        throw discontinuous(segment);
      }
      if (parted || (parts && start > Seam.startFor(reached))) {
        start = 0;
        reached = 0;
        seam = new Seam(0);
        heads = new CoveredHeads();
        blanked = new BlankedMessages();
        return;
      }
      if (parts) {
        long common = reached;
        while (agrees(copy, segment, common + 1)) {
          common++;
        }
        parting =
            new Parting(
                common, segment.hashAt(common), segment.hashAt(common + 1), segment.encodedOnly());
      }
    }
    heads.read(segment, counts, nowNanos);
    blanked.read(
        segment,
        at ->
            at > copy.version()
                ? null
                : histories.after(copy, at - 1).versionsAfter(at - 1).getFirst().entry());
    if (parting == null) {
      seam.read(segment);
    }
    endCounts = counts;
    reached = segment.end();
    hash = segment.endHash();
    end = BranchEnd.of(segment, hallmarks);
  }

  /** A stand-in says nothing, so the entries decide then. An earlier segment's have done so. */
  private boolean agrees(ConversationCopy copy, Segment segment, long version) {
    ByteString own = histories.hashAt(copy, version);
    return own.equals(segment.hashAt(version))
        || (Blanks.agree(own, segment.hashAt(version))
            && (version == segment.after()
                || Blanks.agree(
                    histories.after(copy, version - 1).at(version).entry(),
                    segment.at(version).entry())));
  }

  private static BadHistoryException discontinuous(Segment segment) {
    return new BadHistoryException("version " + segment.end() + " does not continue the history");
  }
}
