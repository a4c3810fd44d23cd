package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapAimTest {
  @Test
  void aNodeThatKeepsLittleStaysWithinItsFirstHeap() {
    assertThat(HeapAim.isTooSmall(1024, 200, 0.05)).isFalse();
  }

  @Test
  void growsForWhatIsKept() {
    assertThat(HeapAim.isTooSmall(1024, 500, 0)).isTrue();
    assertThat(HeapAim.isTooSmall(2048, 500, 0)).isFalse();
  }

  @Test
  void growsFurtherWhileTheCollectorIsBusy() {
    assertThat(HeapAim.isTooSmall(2048, 500, 0.3)).isTrue();
  }

  @Test
  void onlyAHeapThatGrowsHasAReserveAboveItsAim() {
    assertThat(HeapAim.safeBytes(1024, 1037)).isEqualTo(1037);
    assertThat(HeapAim.safeBytes(1024, 4096)).isEqualTo(5120);
  }

  @Test
  void aCollectorThatOnlyLacksACoreIsNoReasonToGrow() {
    assertThat(HeapAim.isTooSmall(1024, 50, 1)).isFalse();
  }
}
