package org.lattice.domain.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.proto.LedgerProto.GoodJoin;
import org.lattice.protocol.BadHistoryException;
import org.lattice.protocol.Segment;
import org.lattice.protocol.Signatures;

/**
 * Whether a followed tail's segments may be stored as one block. Joining drops all signatures but
 * the last. If those are forged, the earlier ones are the only proof of versions that a node may
 * have shown.
 *
 * <p>One node of a shard writes its copies a little before the others, and tells them what it has
 * found. They then write the same blocks unchecked. A node that hears nothing checks for itself.
 */
public final class JoinChecks {
  private final Signatures signatures;
  private final List<GoodJoin> untold = new ArrayList<>();
  private @Nullable Consumer<List<GoodJoin>> siblings;

  JoinChecks(Signatures signatures) {
    this.signatures = signatures;
  }

  /** Makes this node the one that checks for its siblings, or with null another. */
  public void checkFor(@Nullable Consumer<List<GoodJoin>> siblings) {
    this.siblings = siblings;
  }

  boolean checksForSiblings() {
    return siblings != null;
  }

  boolean isSigned(ConversationCopy copy, Segment block) {
    if (block.end() <= copy.checked || block.after() >= copy.verifiedAfter) {
      return true;
    }
    boolean isLast = block.end() == copy.version;
    GoodJoin told = copy.goodJoin;
    if (isLast && told != null && covers(told, copy) && told.getAfter() <= block.after()) {
      return true;
    }
    if (!isChecked(copy, block)) {
      return false;
    }
    if (isLast && siblings != null) {
      untold.add(
          GoodJoin.newBuilder()
              .setConversation(copy.id())
              .setChangedIndex(copy.changedIndex)
              .setAfter(block.after())
              .setEnd(block.end())
              .build());
    }
    return true;
  }

  /** Call it after each write. */
  void tell() {
    if (siblings != null && !untold.isEmpty()) {
      siblings.accept(List.copyOf(untold));
    }
    untold.clear();
  }

  /** A hash would not do: after a cut, the same entries may come with other signatures. */
  static boolean covers(GoodJoin join, ConversationCopy copy) {
    return join.getChangedIndex() == copy.changedIndex && join.getEnd() == copy.version;
  }

  private boolean isChecked(ConversationCopy copy, Segment block) {
    if (copy.document != null && block.end() <= copy.document.version()) {
      return true;
    }
    try {
      signatures.verify(block);
      return true;
    } catch (BadHistoryException _) {
      return false;
    }
  }
}
