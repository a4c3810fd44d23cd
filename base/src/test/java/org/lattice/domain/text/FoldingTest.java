package org.lattice.domain.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class FoldingTest {
  private static final int[] OTHERS =
      "ÉßİΣ数한ﬁ😀\u0301\u0338\u200d\u00ad\u1100\u1161\u20e3".codePoints().toArray();

  @Test
  void anyCharactersFoldAsIcuFoldsThem() {
    Random random = new Random(1);
    for (int i = 0; i < 200_000; i++) {
      int[] points =
          random
              .ints(random.nextInt(8), -64, 192)
              .map(n -> n < 0 ? OTHERS[-n % OTHERS.length] : n < 128 ? n : random.nextInt(0xFFFC))
              .toArray();
      String text = new String(points, 0, points.length);

      assertThat(Folding.fold(text)).isEqualTo(Folding.FOLDER.normalize(text));
    }
  }
}
