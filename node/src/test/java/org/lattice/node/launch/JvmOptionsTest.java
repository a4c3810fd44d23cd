package org.lattice.node.launch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  @Test
  void aNodeHasTheOptimisingCompilerUnlessItsMachineIsTooCrowded() {
    int roomy = 2 * Runtime.getRuntime().availableProcessors();
    assertThat(JvmOptions.sharing(roomy)).doesNotContain("-XX:TieredStopAtLevel=1");
    assertThat(JvmOptions.sharing(roomy + 1)).contains("-XX:TieredStopAtLevel=1");
  }
}
