package org.lattice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailoverDrillTest {
  @Test
  void everyKeystrokeReachesEveryone() {
    assertThat(FailoverDrill.play()).isEqualTo(480);
  }

  @Test
  void inShardsToo() {
    assertThat(ShardDrill.play()).isTrue();
  }
}
