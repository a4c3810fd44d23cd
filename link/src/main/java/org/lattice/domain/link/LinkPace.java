package org.lattice.domain.link;

/** One link's part in pacing: its own pace, and what it tells the pace that all links share. */
final class LinkPace {
  private static final int FIRST_BYTES_PER_SECOND = 1 << 20;

  /** A pace needs reports of the delay that it causes, but a trickle causes none. */
  private static final int REPORT_EVERY_BYTES = 16 << 10;

  private static final int MOST_REPORTS_OWED = 64;

  private static final int LARGE_BYTES = 4 << 10;

  private final Pacer own;
  private final SharedPace sharedPace;
  private final Pacer shared;
  private long unreportedBytes;
  private int reportsOwed;
  private long streamEndNanos;

  LinkPace(SharedPace sharedPace, long now) {
    this.own = new Pacer(FIRST_BYTES_PER_SECOND, now);
    this.streamEndNanos = now;
    this.sharedPace = sharedPace;
    this.shared = sharedPace.pacer();
  }

  Pacer own() {
    return own;
  }

  void sentLive(int bytes, long now) {
    own.sentLive(bytes, now);
    shared.sentLive(bytes, now);
  }

  /**
   * Notes a packet that is about to go. Returns whether it is one of a stream of large ones that
   * fills the pace, whose copies would only halve the stream's speed.
   */
  boolean continuesStream(int bytes, long roundTripNanos, long now) {
    if (bytes < LARGE_BYTES) {
      return false;
    }
    boolean follows = now - streamEndNanos < 0;
    streamEndNanos = now + 2 * roundTripNanos;
    return follows && isLimiting(roundTripNanos, now);
  }

  /** Counts a paced packet. Returns whether the peer should report the queue that it meets. */
  boolean sent(long bytes, long roundTripNanos, long now) {
    own.sent(bytes, now);
    shared.sent(bytes, now);
    unreportedBytes += bytes;
    if (unreportedBytes < REPORT_EVERY_BYTES && !isLimiting(roundTripNanos, now)) {
      return false;
    }
    unreportedBytes = 0;
    reportsOwed = Math.min(reportsOwed + 1, MOST_REPORTS_OWED);
    return true;
  }

  /** See {@link Pacer#giveWay}. */
  void giveWay(long spareBytes, long now) {
    own.giveWay(spareBytes, now);
    shared.giveWay(spareBytes, now);
  }

  private boolean isLimiting(long roundTripNanos, long now) {
    return own.isLimiting(roundTripNanos, now) || shared.isLimiting(roundTripNanos, now);
  }

  void delivered(long bytes, long now) {
    if (bytes > 0) {
      own.delivered(bytes, now);
      shared.delivered(bytes, now);
    }
  }

  void reported(long queueNanos, long roundTripNanos, long now) {
    own.reported(queueNanos, roundTripNanos, now);
    // Otherwise one peer's stream of false reports could slow what is sent to all the others.
    if (reportsOwed > 0) {
      reportsOwed--;
      sharedPace.reported(own, queueNanos, roundTripNanos, now);
    }
  }
}
