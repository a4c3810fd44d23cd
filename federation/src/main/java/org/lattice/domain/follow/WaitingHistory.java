package org.lattice.domain.follow;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lattice.domain.budget.Commons;
import org.lattice.domain.ledger.LeaderTerm;
import org.lattice.platform.meter.QueueMeter;

/**
 * Bounds the memory of segments that wait for an earlier one, or for signer info. They hold no
 * credit, or they could shut out what they wait for. One that finds no room is wanted again.
 */
public final class WaitingHistory {
  private static final long MOST_BYTES = 48 << 20;

  /** What one peer may hold beyond that, in segments that are next in line. */
  private static final long NEXT_BYTES = 8 << 20;

  /** What one peer may hold, whatever the others do. */
  private static final long ASSURED_BYTES = 128 << 10;

  private final Map<String, Long> bytesByPeer = new HashMap<>();
  private final QueueMeter meter;
  private final Commons.Stake stake;
  private long bytes;

  public WaitingHistory(LeaderTerm term) {
    this.stake = term.buffer("waiting history", MOST_BYTES);
    this.meter = term.loop().meters().queue("out_of_order_bytes");
  }

  boolean hasRoom(String peer, boolean nextInLine) {
    return (!nextInLine && bytes < stake.mostBytes())
        || bytesByPeer.getOrDefault(peer, 0L)
            < (nextInLine ? stake.wholeBytes() + NEXT_BYTES : ASSURED_BYTES);
  }

  Fetch.Arrival hold(String peer, ReceivedSegment received, boolean inStep) {
    Fetch.Arrival arrival =
        new Fetch.Arrival(received.unprepared(), inStep, received.segment().weight());
    count(peer, arrival.weight());
    meter.park(arrival.weight());
    return arrival;
  }

  void release(String peer, Fetch.@Nullable Arrival arrival) {
    if (arrival != null) {
      count(peer, -arrival.weight());
    }
  }

  private void count(String peer, long change) {
    bytes += change;
    stake.holds(bytes);
    meter.holds(bytes);
    bytesByPeer.merge(peer, change, Long::sum);
  }
}
