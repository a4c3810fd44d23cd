package org.lattice.domain.link;

import com.google.protobuf.ByteString;
import java.util.Arrays;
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
  private final HandledPackets handled = new HandledPackets();
  private final HandledPackets handledOrBulk = new HandledPackets();
  private final Credit[] credits = new Credit[Credit.KINDS];

  /** How a task waits for earlier packets. */
  enum Wait {
    ALL,
    ALL_UNLESS_REPLACED,

    /** Bulk need only have arrived, unless the task's own packet is bulk. */
    ALL_BUT_BULK
  }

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
    return handled.waitingTasks() + handledOrBulk.waitingTasks() > MOST_WAITING_TASKS;
  }

  /** Runs a task once every packet up to the one that is being handled has been. */
  void whenHandled(long number, Wait wait, Runnable task) {
    switch (wait) {
      case ALL -> handled.whenThrough(number, task);
      case ALL_UNLESS_REPLACED -> handled.whenThroughUnlessReplaced(number, task);
      case ALL_BUT_BULK ->
          (handledOrBulk.contains(number) ? handled : handledOrBulk).whenThrough(number, task);
    }
  }

  void queuedAsBulk(long number) {
    handledOrBulk.add(number);
  }

  /** Returns whether the peer should be granted more at once. */
  boolean handled(long number, int bytes, Traffic traffic, long now) {
    handledOrBulk.add(number);
    handled.add(number);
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
