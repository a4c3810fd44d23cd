package org.lattice.domain.link;

import static org.lattice.domain.schedule.Nanos.SECOND;

/**
 * Counts which copies of a peer's frames arrive, and so decides how many it should send.
 *
 * <p>A retry costs a round trip, so at 1% loss retries set the p99; a second copy does not. Two is
 * the default. A busy link that loses nothing drops to one. A link that loses both copies together
 * loses in bursts, and gets a third copy, sent later.
 */
final class Losses {
  private static final int WINDOW = 32;
  private static final int MEMORY_FRAMES = 1000;
  private static final long BUSY_NANOS = 20 * SECOND;

  private final byte[] arrived = new byte[WINDOW];
  private final byte[] sent = new byte[WINDOW];
  private long newest;
  private long first;
  private long lastBulk = Long.MIN_VALUE / 2;

  private int wanted = 2;
  private int judged;
  private int lossy;
  private int lostTwo;
  private long periodStartNanos;
  private double lossRate;

  int wantedCopies() {
    return wanted;
  }

  /** The share of frames that recently lost a copy. */
  double rate() {
    return lossRate;
  }

  void newSession() {
    newest = 0;
    lastBulk = Long.MIN_VALUE / 2;
  }

  /** The first copy of a frame; {@code copies} is 0 for bulk. */
  void received(long sequence, int copies, long now) {
    if (newest == 0 || sequence - newest > WINDOW) {
      // A start or an outage, which no number of copies would have crossed.
      first = sequence;
      newest = sequence - 1;
    }
    while (newest < sequence) {
      newest++;
      if (newest - WINDOW >= first) {
        judge(newest - WINDOW, now);
      }
      arrived[slot(newest)] = 0;
    }
    if (copies == 0) {
      lastBulk = sequence;
    }
    if (newest - sequence < WINDOW) {
      arrived[slot(sequence)] = 1;
      sent[slot(sequence)] = (byte) Math.clamp(copies, 1, 3);
    }
  }

  void repeated(long sequence) {
    if (sequence <= newest && newest - sequence < WINDOW) {
      arrived[slot(sequence)] = (byte) Math.min(3, arrived[slot(sequence)] + 1);
    }
  }

  private void judge(long sequence, long now) {
    int got = arrived[slot(sequence)];
    boolean lost = got == 0 || got < sent[slot(sequence)];
    lossRate += ((lost ? 1 : 0) - lossRate) / 256;
    if (lost) {
      lossy++;
      // Bulk is sent once, so a hole near it proves nothing.
      boolean two =
          got == 0 ? wanted > 1 && newest - lastBulk > 2 * WINDOW : sent[slot(sequence)] - got >= 2;
      lostTwo += two ? 1 : 0;
      wanted = Math.max(wanted, lostTwo >= 2 ? 3 : 2);
    }
    if (++judged == MEMORY_FRAMES) {
      if (lostTwo < 2) {
        wanted = lossy == 0 && now - periodStartNanos < BUSY_NANOS ? 1 : 2;
      }
      judged = 0;
      lossy = 0;
      lostTwo = 0;
      periodStartNanos = now;
    }
  }

  private static int slot(long sequence) {
    return (int) (sequence & (WINDOW - 1));
  }
}
