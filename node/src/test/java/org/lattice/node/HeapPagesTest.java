package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It rests on how the JVM keeps its heap, which a later JDK may change. */
@EnabledOnOs(OS.LINUX)
class HeapPagesTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @ValueSource(strings = {"-XX:+UseTransparentHugePages", "-XX:-UseTransparentHugePages"})
  void theHeapGrowsIntoThePagesThatWereTouched(String pages)
      throws IOException, InterruptedException {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                pages,
                "-Xms64m",
                "-Xmx512m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Growth.class.getName())
            .redirectErrorStream(true)
            .start();

    String printed = new String(child.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(child.waitFor()).isZero();
    assertThat(printed.lines())
        .endsWith(
            "told 384",
            "the file holds 384",
            "the heap has grown",
            "the file holds 384",
            "moving its pages changed nothing");
  }

  static final class Growth {
    private Growth() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      HeapPages.touch(64 * MIB, 384 * MIB, bytes -> System.out.println("told " + bytes / MIB));
      printSize();
      List<byte[]> kept = new ArrayList<>();
      while (Runtime.getRuntime().totalMemory() < 256 * MIB) {
        kept.add(bytes(kept.size()));
      }
      System.out.println(kept.isEmpty() ? "the heap was large" : "the heap has grown");
      printSize();
      HeapPages.enlarge(384 * MIB, Duration.ZERO);
      for (int i = 0; i < kept.size(); i++) {
        assertThat(Arrays.equals(kept.get(i), bytes(i))).isTrue();
      }
      System.out.println("moving its pages changed nothing");
    }

    private static byte[] bytes(int seed) {
      byte[] bytes = new byte[100_000];
      new SplittableRandom(seed).nextBytes(bytes);
      return bytes;
    }

    private static void printSize() throws IOException, InterruptedException {
      Path file = Path.of("/proc/" + ProcessHandle.current().pid() + "/fd");
      try (var all = Files.list(file)) {
        file = all.filter(HeapPages::isHeap).findFirst().orElseThrow();
      }
      Process stat = new ProcessBuilder("stat", "-L", "-c", "%b", file.toString()).start();
      String blocks = new String(stat.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(stat.waitFor()).isZero();
      // To the nearest piece: the count is now and then a little short.
      double mib = Long.parseLong(blocks.strip()) * 512.0 / MIB;
      System.out.println("the file holds " + 32 * Math.round(mib / 32));
    }
  }
}
