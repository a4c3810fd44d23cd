package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapAimTest {
  private final HeapAim aim = new HeapAim(1024L << 20, 4096L << 20);

  @Test
  void aNodeThatKeepsLittleStaysWithinItsFirstHeap() {
    assertThat(after(600, 200, 1024)).isEqualTo(1024);
  }

  @Test
  void growsSlowlyToFourTimesWhatIsKeptAndStaysThere() {
    assertThat(after(10, 500, 1024)).isEqualTo(1184);
    assertThat(after(600, 500, 1024)).isEqualTo(2000);
    assertThat(after(600, 100, 2000)).isEqualTo(2000);
  }

  @Test
  void takesAtOnceWhatHasBeenTouchedAnyway() {
    assertThat(after(1, 500, 1800)).isEqualTo(1800);
  }

  @Test
  void neverPassesItsLimit() {
    assertThat(after(600, 3000, 6000)).isEqualTo(4096);
  }

  private long after(int seconds, long keptMib, long touchedMib) {
    long bytes = 0;
    for (int i = 0; i < seconds; i++) {
      bytes = aim.next(keptMib << 20, touchedMib << 20);
    }
    return bytes >> 20;
  }
}
