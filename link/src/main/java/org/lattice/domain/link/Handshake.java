package org.lattice.domain.link;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/**
 * Agrees with a peer on a connection: a pair of random ids, one from each end. An id is offered
 * until a connection is made with it, and is never used again. So no frame of another leader,
 * deposed or replayed, can pass for one of the present connection.
 */
final class Handshake {
  private static final int MOST_RETIRED = 16;

  private final RandomGenerator random;
  private final ArrayDeque<Integer> retired = new ArrayDeque<>(0);
  private int offer;
  private int own;
  private int peer;

  /** What a frame's ids mean. */
  enum Verdict {
    /** It belongs to the connection. */
    CURRENT,
    /** It is an offer, or takes up ours. That connection now replaces any other. */
    NEW,
    /** Its sender must be sent our offer. */
    UNKNOWN,
    /** It was overtaken, and an answer would only start another connection. */
    LATE
  }

  Handshake(RandomGenerator random) {
    this.random = random;
    this.offer = draw();
  }

  int offer() {
    return offer;
  }

  int own() {
    return own;
  }

  int peer() {
    return peer;
  }

  Verdict judge(int from, int to) {
    if (from == 0) {
      return Verdict.LATE;
    }
    if (from == peer) {
      return to == own ? Verdict.CURRENT : Verdict.LATE;
    }
    if (retired.contains(to) || retired.contains(from)) {
      return Verdict.LATE;
    }
    if (to != offer && to != 0) {
      return Verdict.UNKNOWN;
    }
    if (own != 0) {
      retired.add(own);
      retired.add(peer);
      while (retired.size() > MOST_RETIRED) {
        retired.remove();
      }
    }
    own = offer;
    peer = from;
    offer = draw();
    return Verdict.NEW;
  }

  /**
   * For an end that gets no answers, before it judges a frame. A late offer may have made it retire
   * an id that the peer still holds. A frame to one of this end's present ids shows that.
   */
  void reconsider(int from, int to, boolean isOffer) {
    if (to != 0 && (to == offer || to == own)) {
      retired.removeIf(id -> id == from);
    }
    if (to == offer && from == peer && !isOffer) {
      disconnect();
    }
  }

  /** Ends the connection. A peer that still uses it is sent the offer. */
  void disconnect() {
    own = 0;
    peer = 0;
  }

  private int draw() {
    return random.nextInt() | 1;
  }
}
