package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import org.lattice.protocol.proto.FederationProto.Header;

/**
 * Measures one link from the time stamps on its packets: the round trip, from which every timer
 * follows, and how much of the delay towards us is queueing. The two clocks need not agree.
 */
final class Delays {
  private static final long UNMEASURED_NANOS = 250 * MILLI;
  private static final long LONGEST_NANOS = 10 * SECOND;
  private static final long SLOWEST_EXTRA_NANOS = 200 * MILLI;

  private static final int NONE = Integer.MAX_VALUE;

  private final LoopLateness lateness;
  private boolean measured;
  private long roundTrip = UNMEASURED_NANOS;
  private long variation = UNMEASURED_NANOS / 4;

  private long quickestBefore = LONGEST_NANOS;
  private long quickestNow = LONGEST_NANOS;

  private boolean heard;
  private int peerSentMicros;
  private long peerSentAtNanos;

  // One-way delays in microseconds, counted from the first so that the stamps may wrap.
  private int origin;
  private int leastBefore = NONE;
  private int leastNow = NONE;
  private long periodStartNanos;
  private int leastUnreported = NONE;

  Delays(LoopLateness lateness) {
    this.lateness = lateness;
  }

  long roundTripNanos() {
    return roundTrip;
  }

  /** When an answer that takes the peer a log round or two is overdue. */
  long timeoutNanos() {
    return roundTrip + 4 * variation + 50 * MILLI;
  }

  /** How long a frame may trail one that was sent after it. */
  long reorderNanos() {
    return Math.max(roundTrip / 4, 4 * variation) + 5 * MILLI;
  }

  /** The peer's stamps now come from another clock. */
  void newSession() {
    heard = false;
    leastBefore = NONE;
    leastNow = NONE;
    leastUnreported = NONE;
  }

  /** Returns the frame's one-way delay, less that of the session's first. */
  long received(Header header, long now) {
    int oneWay = micros(now) - header.getSentUs();
    if (!heard) {
      origin = oneWay;
      periodStartNanos = now;
    }
    heard = true;
    peerSentMicros = header.getSentUs();
    peerSentAtNanos = now;
    // The least delay is forgotten after two periods, so that a longer path is not taken for a
    // queue.
    if (now - periodStartNanos > Math.max(3 * SECOND, 15 * roundTrip)) {
      if (quickestNow < LONGEST_NANOS) {
        quickestBefore = quickestNow;
        quickestNow = LONGEST_NANOS;
      }
      leastBefore = leastNow;
      leastNow = NONE;
      periodStartNanos = now;
    }
    leastNow = Math.min(leastNow, oneWay - origin);
    if (header.getWantsReport()) {
      leastUnreported = Math.min(leastUnreported, oneWay - origin);
    }
    if (header.getEchoUs() != 0) {
      sample((micros(now) - header.getEchoUs()) * MICRO);
    }
    return (oneWay - origin) * MICRO;
  }

  void stamp(Header.Builder header, long now) {
    header.setSentUs(micros(now));
    if (heard && now - peerSentAtNanos < 60 * SECOND) {
      header.setEchoUs(peerSentMicros + micros(now - peerSentAtNanos));
    }
    if (leastUnreported != NONE) {
      long queueNanos = (leastUnreported - Math.min(leastBefore, leastNow)) * MICRO;
      header.setQueueUs(micros(lateness.without(queueNanos)));
      leastUnreported = NONE;
    }
  }

  private void sample(long nanos) {
    if (nanos < 0 || nanos > LONGEST_NANOS) {
      return;
    }
    quickestNow = Math.min(quickestNow, nanos);
    if (!measured) {
      measured = true;
      roundTrip = nanos;
      variation = nanos / 4;
      return;
    }
    // Frames that a relay held through an outage, or a stalled peer left unread, say little about
    // the link. Thousands in a row would stretch every timeout just when they are needed.
    long capped = Math.min(nanos, 3 * Math.min(quickestBefore, quickestNow) + SLOWEST_EXTRA_NANOS);
    variation += (Math.abs(capped - roundTrip) - variation) / 4;
    roundTrip += (capped - roundTrip) / 8;
  }

  private static int micros(long nanos) {
    return (int) (nanos / MICRO);
  }
}
