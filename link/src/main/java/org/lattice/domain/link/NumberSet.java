package org.lattice.domain.link;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Numbers from 1 that come nearly in order: all up to some number, and a few beyond it. */
final class NumberSet {
  private long through;

  /** Bit n stands for through + 1 + n. Null while there is none, which is nearly always. */
  private @Nullable BitSet beyond;

  long through() {
    return through;
  }

  boolean hasGap() {
    return beyond != null;
  }

  /** Bit n stands for through + 1 + n. */
  byte[] beyond() {
    return beyond == null ? new byte[0] : beyond.toByteArray();
  }

  boolean contains(long number) {
    return number <= through
        || (beyond != null && beyond.get(Math.toIntExact(number - through - 1)));
  }

  void add(long number) {
    if (number == through + 1 && beyond == null) {
      through++;
    } else if (number > through) {
      beyond = beyond != null ? beyond : new BitSet();
      beyond.set(Math.toIntExact(number - through - 1));
      int run = beyond.nextClearBit(0);
      if (run > 0) {
        through += run;
        beyond = run == beyond.length() ? null : beyond.get(run, beyond.length());
      }
    }
  }
}
