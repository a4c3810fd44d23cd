package org.lattice.trust.testing;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Seeded damage to byte strings, for fuzzing. */
public final class Mutations {
  private static final byte[] TELLING = {0, 1, 2, 0x30, 0x7f, (byte) 0x80, (byte) 0x84, -1};

  private final SplittableRandom random;

  public Mutations(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Never equal to the original. */
  public byte[] of(byte[] original) {
    byte[] changed = original;
    while (Arrays.equals(changed, original) || random.nextInt(3) == 0) {
      changed = once(changed.length == 0 ? original : changed);
    }
    return changed;
  }

  private byte[] once(byte[] bytes) {
    int at = random.nextInt(bytes.length);
    int end = Math.min(bytes.length, at + 1 + random.nextInt(16));
    byte[] head = Arrays.copyOf(bytes, at);
    byte[] tail = Arrays.copyOfRange(bytes, end, bytes.length);
    byte[] middle = Arrays.copyOfRange(bytes, at, end);
    switch (random.nextInt(8)) {
      case 0 -> tail = new byte[0];
      case 1 -> middle = new byte[0];
      case 2 -> middle = Bytes.concat(middle, middle);
      case 3 -> random.nextBytes(middle);
      case 4, 5 -> middle[0] = TELLING[random.nextInt(TELLING.length)];
      default -> middle[0] ^= (byte) (1 << random.nextInt(8));
    }
    return Bytes.concat(head, middle, tail);
  }
}
