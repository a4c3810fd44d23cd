package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.lattice.domain.link.Arrivals.Frame;

/**
 * Frames from peers whose hello has yet to arrive. A new leader gets them for a round trip, and
 * those that a peer sends with its hello often overtake it.
 */
final class Unopened {
  private static final long MOST_BYTES = 4 << 20;
  private static final long LONGEST_NANOS = 2 * SECOND;

  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private long bytes;

  /** Past the bounds the oldest is dropped, as the relay might have dropped it. */
  void keep(Frame frame) {
    frames.add(frame);
    bytes += frame.weight();
    while (!frames.isEmpty()
        && (bytes > MOST_BYTES || frame.nanos() - frames.getFirst().nanos() > LONGEST_NANOS)) {
      bytes -= frames.remove().weight();
    }
  }

  List<Frame> take(String peer) {
    List<Frame> taken = new ArrayList<>();
    frames.removeIf(frame -> frame.from().equals(peer) && taken.add(frame));
    taken.forEach(frame -> bytes -= frame.weight());
    return taken;
  }
}
