package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.MILLI;

import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.lattice.platform.Loop;

/**
 * Frames from the relay, handled a few milliseconds' worth at a time. One read can bring a second
 * of work, and a leader that does it all at once stops committing, and is voted out for being busy.
 * But while frames wait, they get as much time as everything else together.
 */
final class Arrivals {
  private static final long SLICE_NANOS = 3 * MILLI;
  private static final long LONGEST_SLICE_NANOS = 40 * MILLI;

  /**
   * Five seconds of the largest domain's traffic. A dropped push costs far more than a late one:
   * each of its conversations must be pulled, and holds its later pushes until then.
   */
  private static final long MOST_BYTES = 80 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 100;

  private final Loop loop;
  private final BiConsumer<String, byte[]> handler;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private long bytes;
  private boolean scheduled;
  private long scheduledNanos;

  @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
  record Frame(String from, byte[] bytes, long nanos) {
    int weight() {
      return bytes.length + FRAME_OVERHEAD_BYTES;
    }
  }

  Arrivals(Loop loop, BiConsumer<String, byte[]> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  /** Past the bound a frame is dropped, as the relay might have dropped it. */
  void add(String from, byte[] content) {
    if (bytes < MOST_BYTES) {
      Frame frame = new Frame(from, content, loop.nanos());
      frames.add(frame);
      bytes += frame.weight();
      schedule();
    }
  }

  /** Every frame that arrived before this time has been handled. */
  long readUpToNanos() {
    return frames.isEmpty() ? loop.nanos() : frames.getFirst().nanos();
  }

  private void schedule() {
    if (!scheduled && !frames.isEmpty()) {
      scheduled = true;
      scheduledNanos = loop.nanos();
      loop.execute(this::slice);
    }
  }

  private void slice() {
    scheduled = false;
    long start = loop.nanos();
    long slice = Math.clamp(start - scheduledNanos, SLICE_NANOS, LONGEST_SLICE_NANOS);
    while (!frames.isEmpty() && loop.nanos() - start < slice) {
      Frame frame = frames.remove();
      bytes -= frame.weight();
      handler.accept(frame.from(), frame.bytes());
    }
    schedule();
  }
}
