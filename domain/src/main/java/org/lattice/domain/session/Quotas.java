package org.lattice.domain.session;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.document.Delta;
import org.lattice.domain.ledger.Book;
import org.lattice.domain.ledger.Ledger;
import org.lattice.domain.schedule.Allowance;
import org.lattice.platform.Loop;
import org.lattice.platform.LruMap;

/**
 * The limits on what clients may submit. Past one, the answer is "not now", and nothing is lost.
 */
final class Quotas {
  private static final long CONNECTION_BYTES = 16 << 20;
  private static final long NODE_BYTES = 128 << 20;
  private static final int USER_BYTES_PER_SECOND = 32 << 20;
  private static final long CONVERSATION_OUTBOX_BYTES = 24 << 20;
  private static final long OUTBOX_BYTES = 48 << 20;
  private static final int DELTA_OVERHEAD_BYTES = 400;
  private static final int SMALL_BYTES = 16 << 10;
  private static final int MOST_USERS = 65_536;

  private final Loop loop;
  private final Ledger ledger;
  private final Map<String, Allowance> users = new LruMap<>(MOST_USERS);
  private long bytes;

  Quotas(Loop loop, Ledger ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  /** Counts a delta as waiting for its answer, or says why it cannot be. */
  @Nullable String take(Session session, Delta delta) {
    long weight = weight(delta);
    // A client that is only typing gets through, whatever others have piled up.
    if (session.laneBytes > CONNECTION_BYTES
        || (bytes > NODE_BYTES && session.laneBytes + weight > SMALL_BYTES)) {
      return "too many deltas are waiting for an answer";
    }
    long now = loop.nanos();
    Allowance allowance =
        users.computeIfAbsent(
            session.address(),
            _ -> new Allowance(USER_BYTES_PER_SECOND, 2.0 * USER_BYTES_PER_SECOND, now));
    if (!allowance.take((double) weight, now)) {
      return "this account is submitting too fast";
    }
    session.laneBytes += weight;
    bytes += weight;
    return null;
  }

  void release(Session session, Delta delta) {
    session.laneBytes -= weight(delta);
    bytes -= weight(delta);
  }

  /** Outboxes for silent hosts may fill, but leave room for conversations that are moving. */
  boolean outboxHasRoom(Book book) {
    long own = book.outbox().bytes();
    long limit = own < SMALL_BYTES ? OUTBOX_BYTES + OUTBOX_BYTES / 2 : OUTBOX_BYTES;
    return own < CONVERSATION_OUTBOX_BYTES && ledger.outboxBytes() < limit;
  }

  private static long weight(Delta delta) {
    return (long) delta.bytes().size() + DELTA_OVERHEAD_BYTES;
  }
}
