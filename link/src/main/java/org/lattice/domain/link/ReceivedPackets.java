package org.lattice.domain.link;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.lattice.protocol.proto.FederationProto.Header;
import org.lattice.protocol.proto.FederationProto.Traffic;

/**
 * Which of one connection's packets have arrived, and which of those have been handled. Packets are
 * handled in any order, so that a lost one holds up only what needs it.
 */
final class ReceivedPackets {
  static final int MOST_AHEAD = 16_384;
  private static final int MOST_WAITING_TASKS = 65_536;

  private final NumberSet arrived = new NumberSet();
  private final NumberSet handled = new NumberSet();
  private final Credit[] credits = new Credit[Credit.KINDS];

  /** By the number up to which packets must have been handled. */
  private final TreeMap<Long, List<Runnable>> waiting = new TreeMap<>();

  private int waitingTasks;

  ReceivedPackets(Windows windows, long now) {
    Arrays.setAll(credits, _ -> new Credit(windows, now));
  }

  void close() {
    Arrays.stream(credits).forEach(Credit::close);
  }

  /**
   * Returns false for a repeat, and for one that is too far ahead of a gap to report. One that has
   * arrived is no gap: bulk may wait for minutes, and any number of keystrokes must pass it.
   */
  boolean add(long number) {
    if (number < 0 || number - arrived.through() > MOST_AHEAD || arrived.contains(number)) {
      return false;
    }
    arrived.add(number);
    return true;
  }

  boolean hasGap() {
    return arrived.hasGap();
  }

  /** Whether the peer keeps a gap open while it sends ever more that must wait for it. */
  boolean isOverfull() {
    return waitingTasks > MOST_WAITING_TASKS;
  }

  /** Runs a task once every packet up to a number has been handled. */
  void whenHandled(long number, Runnable task) {
    waiting.computeIfAbsent(number, _ -> new ArrayList<>(1)).add(task);
    waitingTasks++;
  }

  /** Returns whether the peer should be granted more at once. */
  boolean handled(long number, int bytes, Traffic traffic, long now) {
    handled.add(number);
    while (!waiting.isEmpty() && waiting.firstKey() <= handled.through()) {
      List<Runnable> tasks = waiting.pollFirstEntry().getValue();
      waitingTasks -= tasks.size();
      tasks.forEach(Runnable::run);
    }
    return credits[traffic.getNumber()].handled(bytes, now);
  }

  void stamp(Header.Builder header, long roundTripNanos, boolean congested, long now) {
    header.setReceived(arrived.through());
    for (Credit credit : credits) {
      header.addCredits(credit.grant(roundTripNanos, congested, now));
    }
    if (hasGap()) {
      header.setReceivedBeyond(ByteString.copyFrom(arrived.beyond()));
    }
  }
}
