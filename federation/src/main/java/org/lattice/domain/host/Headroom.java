package org.lattice.domain.host;

import java.util.HashMap;
import java.util.Map;
import org.lattice.document.Conversation;
import org.lattice.document.Delta;
import org.lattice.document.Refusal;
import org.lattice.document.Role;
import org.lattice.domain.ledger.ConversationCopy;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.ledger.Refusals;
import org.lattice.domain.ledger.Rounds;
import org.lattice.domain.proto.LedgerProto.Command;
import org.lattice.domain.proto.LedgerProto.Order;

/**
 * Keeps hosted conversations within the smallest node's memory. Each order names the limit, and the
 * log decides. Release 0.4.0 would ignore that, so until an upgrade is finished the leader counts
 * what its deltas may add, and logs the refusal itself.
 */
final class Headroom {
  private static final int FIRST_FORMAT_WITH_BULK = 5;

  private final Ledger ledger;
  private final Rounds rounds;

  /** By conversation, what may be added by deltas that are taken but not applied. */
  private final Map<String, Long> reserved = new HashMap<>();

  Headroom(Ledger ledger, Rounds rounds) {
    this.ledger = ledger;
    this.rounds = rounds;
  }

  void limit(Order.Builder order) {
    if (mostBulk() != Long.MAX_VALUE && ledger.format() >= FIRST_FORMAT_WITH_BULK) {
      order.setMostBulk(mostBulk());
    }
  }

  /** What must be reserved for a delta. One that is refused anyway tells its author nothing. */
  long needed(Conversation document, Delta delta) {
    if (mostBulk() == Long.MAX_VALUE || ledger.format() >= FIRST_FORMAT_WITH_BULK) {
      return 0;
    }
    Role role = document.role(delta.writer().author());
    return document.version() == 0 || (role != null && role != Role.READER)
        ? Conversation.growth(delta.ops())
        : 0;
  }

  /** Returns whether there was room. */
  boolean reserve(Conversation document, long bytes) {
    if (bytes == 0) {
      return true;
    }
    long all = reserved.getOrDefault(document.id(), 0L) + bytes;
    boolean fits = document.bulk() + all <= mostBulk();
    if (fits) {
      reserved.put(document.id(), all);
    }
    return fits;
  }

  /** The delta has been dropped or applied. */
  void release(String conversation, long bytes) {
    reserved.computeIfPresent(conversation, (_, all) -> all == bytes ? null : all - bytes);
  }

  /** All its writer's earlier deltas must be applied, or this could replace the refusal of one. */
  void refuse(ConversationCopy copy, Delta delta) {
    var refusal = Refusals.refusal(copy, delta, Refusal.TOO_LARGE, Refusals.HOST_IS_FULL);
    rounds.add(Command.newBuilder().setConversation(copy.id()).setRefusal(refusal).build());
  }

  private long mostBulk() {
    return ledger.cache().commons().smallest().hostedBulkBytes();
  }
}
