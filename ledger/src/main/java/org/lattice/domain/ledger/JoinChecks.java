package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.GoodJoin;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;
import org.lattice.protocol.Signatures.Claim;

/**
 * Whether a followed tail's segments may be stored as one block. Joining drops all signatures but
 * the last. If those are forged, the earlier ones are the only proof of versions that a node may
 * have shown.
 *
 * <p>Siblings spare each other these checks. One of them writes its copies a little before the
 * others, who then write the same blocks. A crowd fills a block on all of them at once, so a node
 * that shows one keeps saying how far it has come. What no sibling has vouched for is checked here.
 */
public final class JoinChecks {
  /** A full block can hold hundreds of signatures, and the loop waits for those that are left. */
  private static final int UNTOLD_VERSIONS = 32;

  private final Signatures signatures;
  private final Signatures signaturesForAnyThread;
  private final List<GoodJoin> untold = new ArrayList<>();
  private Consumer<List<GoodJoin>> siblings = _ -> {};
  private boolean first;

  JoinChecks(Signers signers) {
    this.signatures = signers.signatures();
    this.signaturesForAnyThread = signers.signaturesForAnyThread();
  }

  public void tellSiblingsBy(Consumer<List<GoodJoin>> siblings) {
    this.siblings = siblings;
  }

  /** Whether this is the node that writes before its siblings. */
  public void setFirst(boolean first) {
    this.first = first;
  }

  boolean isFirst() {
    return first;
  }

  boolean isSigned(ConversationCopy copy, Segment block) {
    if (block.end() <= copy.checked || block.after() >= copy.verifiedAfter) {
      return true;
    }
    if (!holds(signatures, block, unknown(copy, block.after(), block.end()))) {
      return false;
    }
    if (first && block.end() == copy.version) {
      untold.add(word(copy, block.after()).setWritten(true).build());
    }
    return true;
  }

  /** For any thread. The verifier remembers what holds, which spares the loop those checks. */
  Consumer<Segment> ahead(ConversationCopy copy) {
    Predicate<Claim> due = copy.hosted() ? null : unknown(copy, copy.storedVersion(), copy.version);
    return block -> holds(signaturesForAnyThread, block, due);
  }

  /** Call it once a log entry's versions have been shown. */
  void applied(ConversationCopy copy) {
    long told = copy.goodJoin == null ? copy.storedVersion() : copy.goodJoin.getEnd();
    if (copy.version - told >= UNTOLD_VERSIONS
        && copy.verifiedAfter > told
        && !copy.hosted()
        && shown(copy) == copy.version) {
      copy.goodJoin = word(copy, 0).build();
      untold.add(copy.goodJoin);
    }
  }

  void tell() {
    if (!untold.isEmpty()) {
      siblings.accept(List.copyOf(untold));
      untold.clear();
    }
  }

  /** Which signatures of such a block no node is known to have checked. Null if none. */
  private static @Nullable Predicate<Claim> unknown(ConversationCopy copy, long after, long end) {
    GoodJoin word = wordFor(copy, end);
    if (end <= Math.max(copy.checked, shown(copy))
        || after >= copy.verifiedAfter
        || (word.getAfter() <= after && word.getEnd() == end)) {
      return null;
    }
    long authorsAfter = copy.authorsVerifiedAfter;
    return claim -> {
      long version = claim.version().number();
      return (version <= word.getAfter() || version > word.getEnd())
          && (claim.head() || version <= authorsAfter);
    };
  }

  /**
   * A hash would not do: after a cut, the same entries may come with other signatures. But a cut
   * writes its copy, so none lies between the log entries that changed one tail.
   */
  private static GoodJoin wordFor(ConversationCopy copy, long end) {
    GoodJoin word = copy.goodJoin;
    return word != null
            && word.getChangedIndex() >= copy.firstDirtyIndex
            && word.getChangedIndex() <= copy.changedIndex
            && word.getEnd() <= end
        ? word
        : GoodJoin.getDefaultInstance();
  }

  private static boolean holds(
      Signatures signatures, Segment block, @Nullable Predicate<Claim> due) {
    try {
      if (due != null) {
        signatures.verify(block, due);
      }
      return true;
    } catch (BadHistoryException _) {
      return false;
    }
  }

  private static long shown(ConversationCopy copy) {
    return copy.document == null ? 0 : copy.document.version();
  }

  private static GoodJoin.Builder word(ConversationCopy copy, long after) {
    return GoodJoin.newBuilder()
        .setConversation(copy.id())
        .setChangedIndex(copy.changedIndex)
        .setAfter(after)
        .setEnd(copy.version);
  }
}
