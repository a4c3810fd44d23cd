package org.lattice.node.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({"2g, 1024", "4g, 1558", "16g, 6226", "256g, 8192"})
  void aNodesHeapFollowsItsMachinesMemory(String memory, long heapMib) throws Exception {
    assertThat(Long.parseLong(chosen("MaxHeapSize", List.of("-XX:MaxRAM=" + memory))) >> 20)
        .isCloseTo(heapMib, within(2L));
  }

  @Test
  void aNodeCountsItsMachinesCoresUnlessItSharesThem() throws Exception {
    assertThat(chosen("ActiveProcessorCount", JvmOptions.sharing(1))).isEqualTo("-1");
    assertThat(chosen("ActiveProcessorCount", JvmOptions.sharing(3))).isEqualTo("1");
  }

  /** What a JVM with a node's options settles on. */
  private static String chosen(String flag, List<String> extra) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.forServer("node", extra));
    command.addAll(List.of("-XX:-AlwaysPreTouch", "-XX:+PrintFlagsFinal", "-version"));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    String flags = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    Matcher value = Pattern.compile(" " + flag + " += (\\S+)").matcher(flags);
    assertThat(value.find()).as(flags).isTrue();
    return value.group(1);
  }

  @Test
  void aNodeHasTheOptimisingCompilerUnlessItsMachineIsTooCrowded() {
    int roomy = 2 * Runtime.getRuntime().availableProcessors();
    assertThat(JvmOptions.sharing(roomy)).doesNotContain("-XX:TieredStopAtLevel=1");
    assertThat(JvmOptions.sharing(roomy + 1)).contains("-XX:TieredStopAtLevel=1");
  }
}
