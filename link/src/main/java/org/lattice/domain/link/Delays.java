package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MICRO;
import static org.lattice.domain.schedule.Nanos.MILLI;
import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Arrays;
import org.lattice.protocol.proto.FederationProto.Header;

/**
 * Measures one link from the time stamps on its packets: the round trip, from which every timer
 * follows, and how much of the delay towards us is queueing. The two clocks need not agree. Each
 * relay has a least delay of its own, so that a slower one is not taken for a queue.
 */
final class Delays {
  private static final long UNMEASURED_NANOS = 250 * MILLI;
  private static final long NEVER = 3600 * SECOND;

  /** A connection's first frames may echo another leader's clock, which gives any number. */
  private static final long LONGEST_FIRST_NANOS = 10 * SECOND;

  /** A round trip that has fallen to a quarter, and by this much more, is measured afresh. */
  private static final long SUDDEN_FALL_NANOS = 2 * SECOND;

  private static final long SLOWEST_EXTRA_NANOS = 200 * MILLI;

  private static final long UNQUEUED_RISE_NANOS = 20 * MICRO;

  private static final int NONE = Integer.MAX_VALUE;

  private final LoopLateness lateness;
  private boolean measured;
  private long roundTrip = UNMEASURED_NANOS;
  private long variation = UNMEASURED_NANOS / 4;

  private long unqueued = NEVER;
  private long quickestBefore = NEVER;
  private long quickestNow = NEVER;

  private boolean heard;
  private long sessionNanos;
  private int peerSentMicros;
  private long peerSentAtNanos;

  // One-way delays in microseconds, counted from the first so that the stamps may wrap.
  private int origin;
  private final Least[] byRelay;
  private long periodStartNanos;
  private long aboveLeastNanos;

  private static final class Least {
    int before = NONE;
    int now = NONE;
    int unreported = NONE;
  }

  Delays(LoopLateness lateness, int relays) {
    this.lateness = lateness;
    this.byRelay = new Least[relays];
    Arrays.setAll(byRelay, _ -> new Least());
  }

  long roundTripNanos() {
    return roundTrip;
  }

  /** The round trip without a queue. It rises so slowly that one which stands is not taken in. */
  long unqueuedNanos() {
    return Math.min(unqueued, roundTrip);
  }

  /** False while this end's loop is so busy that its own lateness would pass for a queue. */
  boolean areTheLinks() {
    return !lateness.isGreat();
  }

  /** When an answer that takes the peer a log round or two is overdue. */
  long timeoutNanos() {
    return roundTrip + 4 * variation + 50 * MILLI;
  }

  /** How long a frame may trail one that was sent after it. */
  long reorderNanos() {
    return Math.max(roundTrip / 4, 4 * variation) + 5 * MILLI;
  }

  /** How long the last frame was on its way, if the link is as long in both directions. */
  long transitNanos() {
    return Math.min(roundTrip, Math.min(quickestBefore, quickestNow)) / 2 + aboveLeastNanos;
  }

  /** How much longer the last frame took than the quickest have lately. */
  long aboveLeastNanos() {
    return aboveLeastNanos;
  }

  /** The peer's stamps now come from another clock. */
  void newSession(long now) {
    sessionNanos = now;
    heard = false;
    Arrays.setAll(byRelay, _ -> new Least());
  }

  /** That relay's least delay is measured afresh. */
  void forget(int relay) {
    byRelay[relay] = new Least();
  }

  /** Returns the frame's one-way delay, less that of the session's first. */
  long received(Header header, int relay, long now) {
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
      if (quickestNow < NEVER) {
        quickestBefore = quickestNow;
        quickestNow = NEVER;
      }
      for (Least least : byRelay) {
        least.before = least.now;
        least.now = NONE;
      }
      periodStartNanos = now;
    }
    Least least = byRelay[relay];
    least.now = Math.min(least.now, oneWay - origin);
    aboveLeastNanos = ((long) (oneWay - origin) - Math.min(least.before, least.now)) * MICRO;
    if (header.getWantsReport()) {
      least.unreported = Math.min(least.unreported, oneWay - origin);
    }
    if (header.getEchoUs() != 0) {
      long nanos = (micros(now) - header.getEchoUs()) * MICRO;
      if (nanos >= 0 && nanos <= Math.max(LONGEST_FIRST_NANOS, now - sessionNanos)) {
        sample(nanos);
      }
    }
    return (oneWay - origin) * MICRO;
  }

  void stamp(Header.Builder header, long now) {
    header.setSentUs(micros(now));
    if (heard && now - peerSentAtNanos < 60 * SECOND) {
      header.setEchoUs(peerSentMicros + micros(now - peerSentAtNanos));
    }
    for (Least least : byRelay) {
      if (least.unreported != NONE) {
        long queueNanos = (least.unreported - Math.min(least.before, least.now)) * MICRO;
        header.setQueueUs(micros(lateness.without(queueNanos)));
        least.unreported = NONE;
      }
    }
  }

  private void sample(long nanos) {
    quickestNow = Math.min(quickestNow, nanos);
    unqueued = Math.min(nanos, unqueued + UNQUEUED_RISE_NANOS);
    if (!measured || 4 * nanos + SUDDEN_FALL_NANOS < roundTrip) {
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
