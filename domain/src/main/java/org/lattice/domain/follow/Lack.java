package org.lattice.domain.follow;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.ledger.Book;
import org.lattice.protocol.Segment;
import org.lattice.protocol.proto.FederationProto.Range;

/**
 * One conversation of which a peer has more than this domain holds. Its versions pass three marks:
 * known of ({@link #target}), on their way into the log ({@link #proposed}), and {@link #held}.
 */
final class Lack {
  private static final int MOST_RANGES = 8;

  final String conversation;
  long target;
  long proposed;
  ByteString proposedHash;
  long held;

  /** Segments that have arrived but are not yet proposed, by the version that they follow. */
  final TreeMap<Long, Arrival> arrived = new TreeMap<>();

  /** Someone is waiting: it is open, or being typed in. */
  boolean urgent;

  /** The peer must be asked for its head, even if nothing is known to be missing. */
  boolean inquiry;

  /** A version for which the host has another hash, or 0. Its signed segment is the evidence. */
  long disputed;

  /** A pull or a timer will look at it again. */
  boolean pulling;

  boolean waitingOnTimer;
  int failures;

  /** How often its next segment has waited in vain for signer info. */
  int signerWaits;

  /** The log records that it is stuck, so it will be retried after any restart. */
  boolean recorded;

  /** Since when its next segment has waited for signer info from a peer that can be reached. */
  @Nullable Long signersAskedNanos;

  boolean closed;
  @Nullable String problem;

  /** A segment, and whether it came as a push. */
  record Arrival(Segment segment, boolean live, long weight) {}

  Lack(Book book) {
    this.conversation = book.id();
    this.target = book.version();
    this.held = book.version();
    this.proposed = book.version();
    this.proposedHash = book.hash();
  }

  /** Forgets what was proposed, and starts again from the book's head. */
  void restart(Book book) {
    held = book.version();
    proposed = held;
    proposedHash = book.hash();
  }

  /** What must be asked for: the holes between the segments that have arrived, then the rest. */
  List<Range> ranges() {
    List<Range> ranges = new ArrayList<>(1);
    if (disputed > 0) {
      ranges.add(range(disputed - 1, disputed));
    }
    long have = proposed;
    for (Arrival arrival : arrived.values()) {
      if (arrival.segment().after() > have) {
        ranges.add(range(have, arrival.segment().after()));
        if (ranges.size() >= MOST_RANGES) {
          return ranges;
        }
      }
      have = Math.max(have, arrival.segment().end());
    }
    if (have < target || inquiry) {
      ranges.add(range(have, 0));
    }
    return ranges;
  }

  /** Whether the next version is known of, but has not arrived. */
  boolean stalled() {
    return proposed < target && (arrived.isEmpty() || arrived.firstKey() > proposed);
  }

  /** Whether versions are missing that nobody is known to wait for. */
  boolean isBackfill() {
    return !urgent && proposed < target;
  }

  boolean satisfied() {
    return held >= target && arrived.isEmpty() && !inquiry && !pulling;
  }

  private Range range(long after, long through) {
    return Range.newBuilder()
        .setConversation(conversation)
        .setAfter(after)
        .setThrough(through)
        .setWantsHash(inquiry)
        .build();
  }
}
