package org.lattice.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
  @Test
  void equalsASetOfEverythingSeenWithinItsSize() {
    var random = new SplittableRandom(1);
    var window = new ReplayWindow();
    Set<Long> seen = new HashSet<>();
    long highest = 0;
    for (int i = 0; i < 500_000; i++) {
      long step =
          switch (random.nextInt(1000)) {
            case 0 -> random.nextLong(3L * ReplayWindow.SIZE);
            case 1, 2, 3, 4, 5 -> random.nextLong(-2, 3) - ReplayWindow.SIZE;
            case 6, 7, 8, 9, 10 -> -random.nextLong(2L * ReplayWindow.SIZE);
            default -> random.nextLong(-100, 20);
          };
      long sequence = Math.max(1, highest + step);
      boolean expected = seen.contains(sequence) || highest - sequence >= ReplayWindow.SIZE;
      assertThat(window.seen(sequence)).isEqualTo(expected);
      if (!expected) {
        window.add(sequence);
        seen.add(sequence);
        highest = Math.max(highest, sequence);
      }
    }
  }

  @Test
  void takesTheLargestJumpInOneStep() {
    var window = new ReplayWindow();
    long last = (1L << 48) - 1;
    window.add(last);
    assertThat(window.seen(last)).isTrue();
    assertThat(window.seen(last - 1)).isFalse();
  }
}
