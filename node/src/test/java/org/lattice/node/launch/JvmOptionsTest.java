package org.lattice.node.launch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  @Test
  void aNodeCompilesInTheGapsUnlessItsMachineIsTooCrowdedToHaveAny() {
    int roomy = 2 * Runtime.getRuntime().availableProcessors();
    assertThat(compilerNiceness(roomy)).isEqualTo("10");
    assertThat(compilerNiceness(roomy + 1)).isEqualTo("0");
  }

  /** The JVM takes the last of an option that is given twice. */
  private static String compilerNiceness(int nodes) {
    String option = "-XX:CompilerThreadPriority=";
    return JvmOptions.forServer("node", JvmOptions.sharing(nodes)).stream()
        .filter(one -> one.startsWith(option))
        .toList()
        .getLast()
        .substring(option.length());
  }
}
