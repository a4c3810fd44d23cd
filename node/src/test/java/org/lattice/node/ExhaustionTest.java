package org.lattice.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExhaustionTest {
  @Test
  void aHeapThatTheCollectorKeepsClearingIsNotExhausted() {
    Exhaustion exhaustion = new Exhaustion();
    for (int collections = 0; collections < 100; collections++) {
      assertThat(exhaustion.isReached(0.99, collections)).isFalse();
      assertThat(exhaustion.isReached(0.7, collections + 1)).isFalse();
    }
  }

  @Test
  void aProcessWhoseHeapStaysNearlyFullExits() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(
                java,
                "-XX:+UseZGC",
                "-Xmx512m",
                "-cp",
                System.getProperty("java.class.path"),
                Hoarder.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.waitFor()).isEqualTo(3);
      assertThat(process.inputReader().readLine()).contains("the heap is still full");
    } finally {
      process.destroyForcibly();
    }
  }

  /** Leaves enough room that the JVM would never give up by itself. */
  static final class Hoarder {
    public static void main(String[] arguments) throws InterruptedException {
      Exhaustion.watch();
      List<byte[]> kept = new ArrayList<>();
      while (kept.size() < 480 * 64) {
        kept.add(new byte[(16 << 10) - 64]);
      }
      while (!kept.isEmpty()) {
        System.gc();
        Thread.sleep(10);
      }
    }
  }
}
