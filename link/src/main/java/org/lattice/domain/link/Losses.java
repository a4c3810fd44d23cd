package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

import java.util.Arrays;

/**
 * Counts which copies of a peer's frames arrive, and so decides how many it should send.
 *
 * <p>A retry costs a round trip, so at 1% loss retries set the p99; a second copy does not. Two is
 * the default. A busy link that loses nothing drops to one. A link that loses both copies together
 * gets a third, sent later, and one whose bursts outlast that gets a fourth, later still.
 */
final class Losses {
  static final int MOST_COPIES = 4;

  private static final int WINDOW = 32;
  private static final int MEMORY_FRAMES = 1000;
  private static final long BUSY_NANOS = 20 * SECOND;

  /** Bursts come by the clock, so a busy link may see none in a thousand frames. */
  private static final long BURST_MEMORY_NANOS = 30 * SECOND;

  /** By number of copies: how many frames of a period must have needed that many. */
  private static final int[] EVIDENCE = {0, 0, 1, 2, 4};

  private final Frame[] frames = new Frame[WINDOW];

  /** By number of copies: how many frames of this period needed at least that many. */
  private final int[] needing = new int[MOST_COPIES + 1];

  private long newest;
  private long first;

  private int wanted = 2;
  private int judged;
  private long periodStartNanos;
  private double lossRate;

  private static final class Frame {
    /** Until it arrives, as many as of the frame that showed it to be missing. */
    int sent;

    int arrived;
    long seal;
    long missedNanos;
    boolean late;
  }

  Losses() {
    Arrays.setAll(frames, _ -> new Frame());
  }

  int wantedCopies() {
    return wanted;
  }

  /** The share of frames that recently lost a copy. */
  double rate() {
    return lossRate;
  }

  /**
   * The first copy of a frame.
   *
   * @param sequence counts live frames
   * @param seal the number that its other copies can be told by, unopened
   * @param lateNanos trailing a later frame by this much is no better than being lost
   */
  void received(long sequence, long seal, int copies, long lateNanos, long now) {
    if (sequence <= 0) {
      return;
    }
    if (newest == 0 || sequence - newest > WINDOW) {
      // A start or an outage, which no number of copies would have crossed.
      first = sequence;
      newest = sequence - 1;
    }
    int sent = Math.clamp(copies, 1, MOST_COPIES);
    while (newest - sequence < 0) {
      Frame next = frame(++newest);
      if (newest - WINDOW >= first) {
        judge(next, now);
      }
      next.sent = sent;
      next.arrived = 0;
      next.missedNanos = now;
      next.late = false;
    }

    if (newest - sequence < WINDOW) {
      Frame frame = frame(sequence);
      frame.sent = sent;
      frame.arrived = 1;
      frame.seal = seal;
      frame.late = now - frame.missedNanos > lateNanos;
    }
  }

  void repeated(long seal) {
    for (int back = 0; back < WINDOW; back++) {
      Frame frame = frame(newest - back);
      if (frame.seal == seal && frame.arrived > 0) {
        frame.arrived = Math.min(frame.sent, frame.arrived + 1);
        return;
      }
    }
  }

  private void judge(Frame frame, long now) {
    int lost = frame.sent - frame.arrived;
    lossRate += ((lost > 0 ? 1 : 0) - lossRate) / 256;
    int needed = 1 + Math.max(lost, frame.late ? Math.min(frame.sent, 2) : 0);

    for (int copies = 2; copies <= Math.min(needed, MOST_COPIES); copies++) {
      if (++needing[copies] >= EVIDENCE[copies]) {
        wanted = Math.max(wanted, copies);
      }
    }
    if (++judged >= MEMORY_FRAMES && (wanted <= 2 || now - periodStartNanos > BURST_MEMORY_NANOS)) {
      endPeriod(now);
    }
  }

  private void endPeriod(long now) {
    int least = now - periodStartNanos < BUSY_NANOS ? 1 : 2;
    while (wanted > least && needing[wanted] < EVIDENCE[wanted]) {
      wanted--;
    }
    wanted = Math.max(wanted, least);
    judged = 0;
    Arrays.fill(needing, 0);
    periodStartNanos = now;
  }

  private Frame frame(long sequence) {
    return frames[(int) (sequence & (WINDOW - 1))];
  }
}
