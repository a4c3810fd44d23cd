package org.lattice.trust;

/** Which of the latest sequence numbers have arrived: the ring of RFC 6479. */
final class ReplayWindow {
  private static final int WORDS = 256;

  /** How far behind the highest number a frame may be. One word is spare, to slide into. */
  static final int SIZE = (WORDS - 1) * Long.SIZE;

  private final long[] words = new long[WORDS];
  private long highest;

  /** True also for a number too old to tell. */
  boolean seen(long sequence) {
    if (sequence > highest) {
      return false;
    }
    return highest - sequence >= SIZE || (words[slot(sequence / Long.SIZE)] & 1L << sequence) != 0;
  }

  /** Only for an authentic frame that was not {@link #seen}. */
  void add(long sequence) {
    long word = sequence / Long.SIZE;
    long firstNew = Math.max(highest / Long.SIZE + 1, word - WORDS + 1);
    for (long cleared = firstNew; cleared <= word; cleared++) {
      words[slot(cleared)] = 0;
    }
    highest = Math.max(highest, sequence);
    words[slot(word)] |= 1L << sequence;
  }

  private static int slot(long word) {
    return (int) (word % WORDS);
  }
}
