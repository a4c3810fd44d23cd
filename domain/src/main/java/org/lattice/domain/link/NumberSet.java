package org.lattice.domain.link;

import java.util.BitSet;

/** Numbers from 1 that come nearly in order: all up to some number, and a few beyond it. */
final class NumberSet {
  private long through;

  /** Bit n stands for through + 1 + n. */
  private BitSet beyond = new BitSet(0);

  long through() {
    return through;
  }

  BitSet beyond() {
    return beyond;
  }

  boolean contains(long number) {
    return number <= through || beyond.get(Math.toIntExact(number - through - 1));
  }

  void add(long number) {
    if (number == through + 1 && beyond.isEmpty()) {
      through++;
    } else if (number > through) {
      beyond.set(Math.toIntExact(number - through - 1));
      int run = beyond.nextClearBit(0);
      if (run > 0) {
        through += run;
        beyond = beyond.get(run, beyond.length());
      }
    }
  }
}
