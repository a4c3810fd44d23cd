package org.lattice.domain.budget;

import org.lattice.document.Limits;

/**
 * Every use of memory that a client can cause, as a part of the node's heap. The parts come to less
 * than four fifths of it, and each is divided again so that no account can take it all. See
 * journal/one-budget-of-bytes.md.
 */
public record Budget(long heapBytes, int mostConnections) {
  /** A connection takes a few KiB of the heap, and about as much beside it. */
  private static final int HEAP_BYTES_PER_CONNECTION = 48 << 10;

  private static final int LEAST_CONNECTIONS = 20_000;
  private static final int MOST_SESSIONS_OF_ACCOUNT = 5000;

  /** For the heap of node.options. */
  public static final Budget USUAL = new Budget(1536L << 20);

  /** Connections' buffers are outside the heap, in a space that does not grow with it. */
  private static final long MOST_CONNECTION_BYTES = 128L << 20;

  /** A machine of 4 GiB gives a little more, whatever its kernel keeps. */
  private static final long HEAP_FOR_ANY_CONVERSATION = 1400L << 20;

  /** A use's bytes, how many one owner may have, and the most with all of its largest thing. */
  public record Part(long totalBytes, long shareBytes, long mostBytes) {
    public Part(long totalBytes, long shareBytes) {
      this(totalBytes, shareBytes, 2 * totalBytes);
    }

    private Part withRoomFor(long largest) {
      return new Part(
          totalBytes, shareBytes, Math.max(mostBytes, totalBytes - shareBytes + largest));
    }
  }

  public Budget(long heapBytes) {
    this(
        heapBytes,
        Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, LEAST_CONNECTIONS, Integer.MAX_VALUE));
  }

  /** One account's sockets, streams and waiting writes. A low limit on open files lowers it. */
  public int sessionsOfAccount() {
    return Math.min(MOST_SESSIONS_OF_ACCOUNT, mostConnections / 2);
  }

  /** Unread output and unfinished input, on every kind of connection. */
  public Part connections() {
    return part(Math.min(heapBytes / 12, MOST_CONNECTION_BYTES), 4);
  }

  /** HTTP calls that are being answered. */
  public Part calls() {
    return part(heapBytes / 12, 4).withRoomFor(Limits.CONVERSATION_BYTES);
  }

  /** Of those, the ones that keep memory while they walk an inbox or wait for a host. */
  public Part longCalls() {
    return new Part(calls().totalBytes() - calls().shareBytes(), calls().shareBytes())
        .withRoomFor(Limits.CONVERSATION_BYTES);
  }

  /** The requests of calls that wait for their turn. */
  public Part waitingCalls() {
    return part(heapBytes / 24, 2);
  }

  /** Conversations that clients have open or are writing to. */
  public Part openDocuments() {
    return part(heapBytes / 4, 2).withRoomFor(mostWeight());
  }

  /**
   * The bulk up to which a hosted conversation may grow. While it is stored or sent, a node holds
   * about three times as much.
   */
  public long hostedBulkBytes() {
    return heapBytes >= HEAP_FOR_ANY_CONVERSATION ? Long.MAX_VALUE : heapBytes / 8;
  }

  /** The bulk up to which one is shown. A full one still gains writers, who delete and leave. */
  public long shownBulkBytes() {
    return Math.max(hostedBulkBytes(), heapBytes / 7);
  }

  /** Whether a stored document of that size fits beside what it is read into. */
  public boolean canRead(long bytes) {
    return heapBytes >= HEAP_FOR_ANY_CONVERSATION || bytes < heapBytes / 3;
  }

  /** Whether a document of that weight can be in memory at all. */
  public boolean canHold(long weight) {
    return heapBytes >= HEAP_FOR_ANY_CONVERSATION || weight < mostWeight();
  }

  /** A weight counts packed attributes twice, so such a document takes much less. */
  private long mostWeight() {
    return heapBytes / 4 * 3;
  }

  /** What one document may take beyond its packed form, so that it is quick to edit and send. */
  public long looseBytes() {
    return heapBytes / 16;
  }

  /** Conversations that nobody has open. */
  public long cacheBytes() {
    return heapBytes / 6;
  }

  /** Submitted deltas that have no final answer. */
  public Part deltas() {
    return part(heapBytes / 12, 2);
  }

  /** Deltas held for other hosts, with the share of one account. */
  public Part outbox() {
    return part(heapBytes / 16, 3);
  }

  /** The outbox's share for one host, with the share of one account in that. */
  public Part outboxOfHost() {
    return part(outbox().totalBytes() / 2, 2);
  }

  /** For a buffer of peers' traffic that has this size on a node with the usual memory or more. */
  public long buffer(long usualBytes) {
    return Math.clamp(
        usualBytes * (heapBytes >> 20) / (HEAP_FOR_ANY_CONVERSATION >> 20),
        usualBytes / 4,
        usualBytes);
  }

  private static Part part(long bytes, int shares) {
    return new Part(bytes, bytes / shares);
  }
}
